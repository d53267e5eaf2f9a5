# K20: a set-aside store was never erased, and an empty one replaced it

**How it showed.** It kept deleted values for good, yet a second fault deleted it in favour of an empty store.

**Cause.** `setAside` always removed the earlier store, and nothing else ever did.

**Fix.** A later store goes inside the first. All are erased once an hour has passed and the peer's arcs are current, and [those nearby have holders](R47-last-copy-erased.md).

**Test.** `internal/peer/aside_test.go`.

**Cost.** A peer whose store fails again and again before it catches up keeps them all, and can fill its disk.

**What failed.** Discarding the newer store would lose what it had signed in an arc that did catch up.
