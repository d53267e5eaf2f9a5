# FL4: a voter still exited when snapshots filled its btrfs disk

**Found by** a tester of the fix for [FK2](FK2-a-copy-took-a-full-disks-last-room.md), on real peers.

**Showed.** Two voters had 310 MB of btrfs, with a snapshot every 2 s. Now and then one exited with `write …log: resource temporarily unavailable`. Nothing was lost.

**Cause.** The store waited only after ENOSPC or EDQUOT, and this write got EAGAIN. Likely, but not traced: btrfs says so for a write into room that was set aside, if the disk is full and a snapshot is being made.

**Fix.** `safefile.IsFull` counts EAGAIN from a write, so the store gives up ballast, waits, and goes on from the byte where it stopped. It does not count it from a lock, where it means that another process has the store.

**Tests.** `TestAWriteThatIsToldToTryAgainGoesOnWhereItStopped` failed before, with the tester's error. `TestALockThatIsHeldIsNotTakenForAFullDisk` guards the other side.
On real btrfs, no peer exited in 8 rounds of the tester's case. That is weak evidence: it had shown once in 8 rounds, and the run did not record whether EAGAIN came.

**Cost.** A disk that says EAGAIN for another reason is called full. A sync that says it still ends the peer, since no failed sync may be tried again.
