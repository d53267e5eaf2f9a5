# R355: an arc that never voted on a failed request did not know its id

**Found by** the author of [R354](R354-failed-ids.md)'s fix.

**Showed.** A write across arcs failed a check in one. If another of its arcs had not voted yet, or had not yet had the resolution, a *different* request under that id could apply there.
It took an app that reuses an id, and usually a busy key, whose arc is asked last. Nothing was lost, and no request applied twice.

**Cause.** The client reported a failed check at once, and asked no further arc.

**Fix.** The client takes the failure to each other arc before it reports it (`commit/failure.go`). One that may have voted gets the resolution, and says if that was not enough.
Any other gets the signed request with the failure as evidence, and under rules 5 stores that as its outcome (`txn/failure.go`).
A captured arc still cannot use up an id: it needs the app's signature on a request with a key in that arc, before its deadline. A failure displaces no other attempt's yes, and no commit.

**Tests.** `internal/txn/failed_id_test.go`, `internal/commit/failure_test.go` and `TestTheIDOfAFailedTransferIsUsedUpAtABusyPayee`.

**Cost.** A write that fails across arcs is reported one block later, or two if an arc had the resolution but no vote. An arc that was never asked now gets the whole request.
If an arc does not take the failure, the write [has no outcome yet](PC5-a-failed-id-was-used-again.md).
