# A second reading of placement's fixes

This reading is model-made, by a reader that wrote none of the fixes. It had under an hour, on a busy machine. "Read" means that no new test was tried.

## The fixes

| Fix | What was tried | Result |
|---|---|---|
| S1, S6 | liars that show a vacancy to one voter, keep its report, and then show it to six more | **broken**: [R23](bugs/R23-kept-reports.md), open |
| S6, `admitNearer` | read, for a far accomplice and for a peer with no copy | Each stranger that it admits said "ready" to an honest voter, and more than f honest voters named it or a farther one. Liars that feign a lack of public peers can admit an accomplice that only dials out, but only where a public one would be admitted anyway. It is still not in `models/seats.pml` |
| S6's rest | six strangers that never finish a copy | real: [R26](bugs/R26-endless-copiers.md), open |
| S7, S10, Q2 | 120 runs of random joins, slow copies, deaths, departures and restarts | **broken**: [R24](bugs/R24-slow-newcomer-forgotten.md), fixed. After that, no run had a late change, a third change, a nearer peer with no place, or lasting traffic |
| S7 | the run that left a newcomer without its vote | the checker's fault: [R22](bugs/R22-room-of-a-copy.md), fixed |
| S7's rest | a storm that takes every standby | real: [R25](bugs/R25-no-standby-left.md), open |
| S7, the window | a pause of the whole ring, which `ringstress` met | **broken**: [R93](bugs/R93-pause-uses-up-the-window.md), fixed |
| S7, the window | read | Besides that, only comings, goings, splits and a lost super-majority open it. One voter's false "return" changes nothing, as a standby needs f + 1 reports |
| S13 | a willing peer on the far side of 200 | a founder is found, and a newcomer is not: [R27](bugs/R27-far-willing-peer.md), open |
| S9 | read | A liar can end any summons by saying that it copies, and still answer questions. It could already keep its seat by answering summonses |
| S12's rest | read | No bug: the voter did go away, and the promise counts from then |
| S5, S6 beside older peers | the differences in `Decide`, read | Each is behind rules 5, so a cohort on rules 4 gets the same successor from the same reports. A report of newer rules does not wait for a window. No ring of mixed releases was run |
| S14, Q7, S4, S11, S12, S15, S17, K12, R20 | read | nothing found |
| R90 | none | it passes, and nobody has traced why |

The supplied tests failed while they were marked, which shows that each fails without its fix. No fix was taken out again to see that.

## The new `settles`

It fails every late change, which the old one did not. It was looser in one way that it need not be, [R28](bugs/R28-standby-passed-over.md), now closed.

Its excuse for a peer that shed the arc stays. `no_bouncing` forbids that peer's return, so without the excuse no run could pass both checks. It is a little wider than that reason:
it also covers a peer that shed the arc within a minute of its own absence, or before any byte had come, whose return is no bounce.

## Changed tests

Each demanded a late change of voters, which the promise forbids.

| Test | Verdict |
|---|---|
| `TestASlowNewcomerStandsByUntilTheNextChurn` | as strict, and adds silence |
| `TestNewcomersWithSlowCopiesAreSeatedTogether` | as strict: one change, and three copies |
| `TestAPeerThatHoldsBackFromAnArcStopsOfferingIt` | as strict: a place, and then the ideal cohort |
| `TestLastingChangesOfBudgetAreFollowed` | as strict: the same votes in the end |
| `TestVotersThatNeverVoteLoseTheirSeatsForAWhile` | as strict, and checks that the bar ends |
