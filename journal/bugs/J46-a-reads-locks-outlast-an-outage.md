# J46: a read's locks stay in sound arcs while another is out

**Fixed:** the reader [takes its attempt back](../taking-back.md). If it dies or is cut off first, that is J39. If an arc goes out in the moment between a locking read's probe and its vote, the read's keys in other arcs take no write until it is back. Nothing is lost.

**Concerns** apps.

**Found by** the author of [reads without locks](../reads-without-locks.md). Only reads with checks, or of very busy keys, lock.

**Cause.** As in [J39](J39-a-cut-locks-reachable-keys.md), an arc ends an intent only on the other arcs' votes.

**Argued, not built.** An arc could drop a read's intent at its deadline. The reader then needs a further round to prove that its locks held. Clients of 0.4 make none, and would get reads that are not of one instant, so each read would have to say which kind it is.

**Test.** `TestAReadLeavesNoLockIfAnotherArcGoesOutAfterItsProbe`.
