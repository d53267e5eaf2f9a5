# HE1: a read across busy arcs lost its age when it turned to locks

**Showed.** `TestNoReadSeesPartOfATransaction` failed after an unrelated change: other transactions kept the keys busy until the timeout. On 24 seeds, the client's first read failed so on 6.

**Cause.** A read first waits for a lull. Its transaction was then born afresh, so it was younger than every intent in its way, and was told to try again. It also finished a round that could no longer give an answer.

**Fix.** It is as old as its call, and turns to locks at the first change after a round in which two arcs changed. The first alone left 1 failure in 24, and shortened the typical read from 1.9 s to 1.5. The second took the slowest read of a run from 4.4 s to 4.0. [HE2](HE2-a-first-read-of-busy-arcs-is-slow.md) is what is left.

**Test.** `TestAReadThatTurnsToLocksIsAsOldAsItsCall`.
