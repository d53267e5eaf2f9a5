# R490: a peer whose own disk hung could not leave

**Found by** a tester of [R342](R342-leave-after-a-death.md)'s repair, on four real peers.

**Showed.** A voter's syncs hung, and its owner ran `leave`. It still had its seat 50 s later. Before that repair it was unseated in 5 s. The arc served throughout.

**Cause.** A leaving voter's answer says that it still votes, so the repair made it wait for a sync. That answer is also how the others learn of the leave.

**Fix.** Once answers have waited 5 s for the disk, a leaving peer answers at once, and does not claim to vote. A peer that only declines stays silent, and is replaced as an absent one.

**Test.** `TestAPeerWhoseOwnDiskHangsCanLeave`. With the tester's script, the peer was unseated in 8 s, and `leave` exited 0.

**Cost.** Such a leave takes about 3 s longer than it did before the repair.
