# R354: a failed request's id was remembered at one position only

**Found by** a tester of the core and a tester of the clients, each on real peers.

**Showed.** A transfer failed for lack of funds. Another transfer to the same payee, under the same id, was applied where it should be `invalid`. And a request that failed in two arcs for
different reasons gave `check_failed` to some resends and `invalid` to others.

**Cause.** The failing arc stored the outcome at its first position. An arc that had said yes kept only a floor, and one that had failed too kept its own reason.

**Fix.** Under rules 5 the outcome is stored at each of the arc's positions. The resolution that the client sends already carries the failure that it reported, and an arc that has voted on the request now stores that as the outcome.

**Tests.** `internal/txn/failed_id_test.go`. `TestAnAbortedAttemptNeverGetsAYesAgain` now expects `check_failed` where it expected a retry, and has a second case that needs the floor.

**Cost.** A failed write takes as much room for remembered ids as one that succeeds.

Arcs that had not voted are [R355](R355-failed-id-in-an-unasked-arc.md).
