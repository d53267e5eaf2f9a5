# R531: a losing recovery confirms writes until the winner's voters deny it

Open. This is what is left of [R371](R371-rivals-both-serve.md) and [R463](R463-rival-that-has-split.md).

**Found by** the author of those fixes.

**Shows.** Both sides of a cut are recovered, and the winner is anchored in a later epoch than the loser's. The loser's holders get that checkpoint, but cannot reach the winner's voters.
A minute later they confirm a write of a client that already knew them. It is gone once the cut heals. [R40](R40-replaced-while-running.md) differs: its voters have not heard of the checkpoint.

**Cause.** A cohort that is behind the anchor may be its ancestor or its rival, and only the anchor's voters can say which.

**Test.** `TestALoserThatHasTheWinnersCheckpointConfirmsNoWrite`, which is marked.

**Why it is open.** Stopping at once was tried for R371. If the winner's holders are gone, it leaves the arc out for good.
