# R494: Redis `DEL` of a busy key got `UNAVAILABLE`

**Found by** a tester of the clients, on a healthy ring of real peers.

**Showed.** Four connections looped `INCR hot`, and 15 of 16 `DEL hot` ran out of time.

**Cause.** `DEL` reads its keys for its count, and committed only at those versions. `INCR` does not read, and always won.

**Fix.** After one conflict, a `DEL` on its own asks only that each key still exists as the same type: it adds 0, puts nothing or removes the first item, and then deletes. Its count is then still true.

**Tests.** `TestAKeyThatOthersKeepWritingCanBeDeleted`, `TestDeletingABusyKeyDoesNotCountOneThatHasGone`.

**Cost.** Such a retry has one more step for each key. Commands whose replies depend on a value, such as `SET … GET`, still retry while it changes.
