# R521: across arcs, a failed check could be reported as `invalid`

**Found by** a tester of the core and a tester of the fronts, each on real peers.

**Showed.** A transaction had a check that fails in one arc, and an `add` to a value in another. 22 of 40 got `invalid`. Of 40 ids that were sent four times at once, 12 got both outcomes. Nothing was applied.

**Cause.** An attempt ended at the first no, and the client then had the other arcs [store that one](bug-R354-failed-ids.md) in place of their own. Two sendings did so in opposite directions.
A coordinator's shortcut, or a finisher, could do the same.

**Fix.** A failed check outweighs an op that does not suit its key (`commit/precedence.go`). A client or finisher that hears of such an op waits for the other arcs' votes, and a client makes a new attempt if one says to try again.
A gate takes no shortcut from it. Nothing can apply meanwhile, since one arc has said no. No block's results change.

**Tests.** `internal/commit/precedence_test.go`. Both testers' scripts were run again.

**Cost.** Such an `invalid` waits for the slowest arc, and the other arcs' keys stay locked until the client or a finisher resolves them. A silent arc delays it by 3 s, or three quarters of the time that is left if that is less.
If an arc falls silent between two attempts, it may come only at the timeout.

**Limits.** If the check's arc is silent or its key busy for 1.5 s, or half of the time that is left, the answer is `invalid`, and an overlapping sending may get `check_failed`. Clients and coordinators of earlier releases do not wait.
