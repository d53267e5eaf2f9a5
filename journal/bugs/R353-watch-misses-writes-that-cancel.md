# R353: Redis `WATCH` missed writes that cancelled out

**Found by** a tester of the clients, with a linearizability checker under load.

**Showed.** With `k` watched, another client sent `SET k 1` and `DEL k` in one pipeline or `MULTI`, and `EXEC` still ran. So it did after a push and a removal of that item.

**Cause.** The gateway sent only a batch's net effect, and an arc traced only the deletion of a key that had been there before the transaction.

**Fix.** The gateway sends a put and a delete for a key that came and went, and a trim that drops nothing for a list that ends as it began. Under rules 5 an arc traces a key that one transaction makes and deletes.

**Tests.** `TestWatchNoticesWritesThatCancelOutInOneTransaction`, `TestAMarkNoticesAKeyThatOneTransactionMakesAndDeletes`. Two older tests made and deleted a key so as to leave no byte behind.
They now allow for the app's record of traces, which is at most 306 bytes. `TestOneArcMatchesTheNaiveModel`, which failed now and then on that record, expects it after such a transaction.

**Cost.** Such a transaction uses one of the 32 deletions that a mark outlasts.

**What failed.** Nothing else was tried.
