# R243: a former voter stayed in its old epoch, and said that the arc was out

**Showed.** With four voters and no liar, 7 of 60 sleepers never followed the arc, and warned that the stewards should recover it. None did so without the fix of [R14](R14-voter-that-missed-its-seat.md).

**Cause.** That fix counts only the fellows that a voter has seen sign. It saw only those in certificates, which leave the slowest out. Nor did it sync what it saw, so a crash in an idle arc forgot them all.

**Fix.** At each upkeep a voter asks the fellows that it has not seen for a signed answer, which they give once their seat is on their disk. It syncs what it learns. Now none of 100 sleepers stays behind, and 6 do with the sync alone.

**Test.** `TestASleeperOfASmallCohortFollowsPathsThatSkipItsSeat` fails without either half.

**Cost.** In each epoch, one question and signature for each pair of voters where one was in no certificate, and a few syncs.
A voter that stops within 30 s of a handoff, or whose fellow was down throughout, may still have to wait for a checkpoint.
