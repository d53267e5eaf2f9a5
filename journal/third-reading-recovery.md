# A third reading: the second readers' fixes to holdings and recovery

This reading is model-made, by a reader that wrote none of them. What names no test was only read.

## The fixes

| Fix | Tried | Outcome |
|---|---|---|
| R32, a false halt | A captured half, and a voter that slept through the split | **Broken,** and fixed: [R33](bugs/R33-captured-half-halts-a-voter.md) |
| | Honest handoffs and splits, and a crash as an epoch ends | Holds. The stored base stays below an ending block, and the event that applies one also ends the epoch |
| | Recoveries, and up to f liars | Holds. Other generations are not compared, and epochs rise along any path that verifies |
| | Retired keys | They can halt a voter that has missed the checkpoint and whose seat has not lapsed, if they include more than f of its own cohort's. A super-majority of those could already, by K3's fix |
| R32, a missed fork | The voter is away 13 hours, and one of its cohort is down | It gives up its history with no warning. Marked: `TestAVoterKeepsItsHistoryHoweverLongItWasAway` |
| R43 | Liars' statements, an expired order, a ring that has the checkpoint in part, two unpublished recoveries | Holds. A late `publish` reads only the arc's first keys, so it misses an arc that came back, split, and serves in its upper half alone. That is within R40 |
| R44 | Exactly a super-majority, older peers, and answers from before a roll | Nothing found |
| R45 | The first look after a start, short naps in a row, and a clock that goes back | Nothing found |
| R46 | The fix taken out | It had no test. `TestAClockThatIsSetBackLengthensNoSurvey` now fails without it |
| R47 | Holders that are only copying, a ring of one arc, a peer that fails or closes during the walk | Nothing found. Only a holder with a whole copy says that it holds an arc |

## Changed tests

| Test | Verdict |
|---|---|
| `TestTheCheckerCatchesPlantedBugs` | As strict. It tests the checker, which must still report the same two promises. The product's `Seen` check had hidden the loss from it |
| `TestAHolderKeepsItsHistoryWhenTheOtherHasChangedCohort` | The same assertions on an easier case: a clean stop in place of a kill. That is fair, since after a kill the voter may have no proof of a fork. The manual has that limit, but no marked test does |
| `TestASetAsideStoreIsErasedInTime` | Only moved |
| R32's set-up, changed by this reading | It takes a time away, which is zero in the earlier tests |
