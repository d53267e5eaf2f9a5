# F5: a failed store ended the phone's app

**How it showed.** The app exited with status 1 at the next flush.

**Cause.** The peer's only answer to a fault was `os.Exit`.

**Fix.** An embedded peer is abandoned instead. The goroutine that met the fault parks, a fence parks all later changes to the store's files and lets go of its lock, and every call on the peer gives the fault. `Start` works again.

**Test.** `mobile/failure_test.go`.

**Cost.** Each failure leaks the old store's memory, and if the loop is stuck its sockets, until the app ends.

**What failed.** Closing the store is not possible: the fault may come on a goroutine that holds Pebble's own lock.
