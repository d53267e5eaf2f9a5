# R521: across arcs, a failed check could be reported as `invalid`

**Found by** a tester of the core and a tester of the fronts, each on real peers.

**Showed.** A transaction had a check that fails in one arc, and an `add` to a value in another. 22 of 40 got `invalid`. Of 40 ids that were sent four times at once, 12 got both outcomes. Nothing was applied.

**Cause.** An attempt ended at the first no, and the client then had the other arcs [store that one](R354-failed-ids.md) in place of their own. Two sendings did so in opposite directions.
A coordinator's shortcut, or a finisher, could do the same.

**Fix.** A failed check outweighs an op that does not suit its key. A client or finisher that hears of such an op waits for the other arcs' votes, as it would after a yes (`commit/attempt.go`).
The client reports `invalid` only once each of them has stored it (`commit/failure.go`). A gate takes no shortcut from it. Nothing can apply meanwhile, since one arc has said no. No block's results change.

**What failed.** The first fix waited only 1.5 s, and then reported `invalid` though the check's arc had not stored it. A tester of that fix locked the checked key, and 12 of 20 ids got `check_failed` on a resend 15 s later.
Sharing the failure at that point would not help with a silent arc, and a client cannot tell a failure that was reported from one that was only remembered. So the limit went.

**Tests.** `internal/commit/precedence_test.go` and `precedence_resend_test.go`. All three testers' scripts were run again.

**Cost.** Such a transaction needs all its arcs, as one that commits does. If one is silent, keeps a key locked or is too far behind in time, the answer is `unavailable` or `outcome_unknown`, usually at the timeout, and keys in its other arcs stay locked meanwhile.

**Limits.** Clients and coordinators of earlier releases do not wait. An arc under older rules stores no other arc's failure, so it judges a resend's checks afresh.
That is open: `TestAResendAgreesThoughTheChecksArcRunsOlderRules`, which is marked, gets `invalid` and then `check_failed`. Rules 3 and 4 are frozen, so it ends when the arc's rules rise.
