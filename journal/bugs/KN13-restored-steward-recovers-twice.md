# KN13: a steward whose directory is restored can recover an arc twice, which loses one side's writes

**Open.** If the stewards recover an arc on one side of a cut, and their files then forget that, they can recover it on the other side too, without `--accept-loss`. One side's confirmed writes are lost.

**Concerns** saved data.

**Found by** a tester of old suspicions, on real processes.

**Shows.** A lone steward recovered three voters of seven, and then the other four from a backup of her directory. Both runs said that every saved write was kept.

**Cause.** Only stewards' files remember an earlier recovery.

**To try.** Need more than half of the voters for a recovery without loss, and have the survivors store the cohort that they were drafted into, and report it as a rival. That changes what a voter signs, so it needs its model first.

**Failed.** A majority alone is not enough, by reasoning. Of 10 survivors of 19, 7 can serve while 3 never hear of the checkpoint. Those 3 and the other 9 are a majority too.

**Test.** `TestARestoredStewardCannotRecoverAnArcTwice`, marked.
