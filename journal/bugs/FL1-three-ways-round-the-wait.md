# FL1: three ways round the wait after every disk went back

**Found by** a tester of [K3](K3-old-disks.md)'s wait, on real processes with ext4 images.

**Showed.** In each of three runs, 2 times of 2, a new client read an old value, a put was confirmed, and nobody warned.

**Cause.** `askWitness` doubted these disks, but did not know them to be old. One such voter takes its seat once all have answered, and so ends the others' wait.

| Run | Why the witness showed nothing |
|---|---|
| Monday's snapshots are tried, and then Tuesday's, which lack Wednesday's writes | Monday's start wrote its lower number over the witness |
| The snapshots are from before the upgrade | A store with no run's id was taken for a wiped one, and version 0.4 wrote none |
| One snapshot is mounted at another path | The witness's number counted only for its own directory |

**Fix.** Only a store that this start made is spared, and directories are not compared. A disk is old unless it descends from the witnessed run, which is [FN1](FN1-disks-from-before-an-accepted-outage.md)'s rule.

**Tests.** `TestASecondSnapshotIsKnownToBeOldThoughItIsNewerThanTheFirst`, `TestASnapshotFromBeforeTheUpgradeIsKnownToBeOldAndAWipedDiskIsNot` and `TestASnapshotThatIsMountedElsewhereIsKnownToBeOld`.

**Cost.** In these runs the arc waits for the stewards. So it does if copies of most of its voters' homes have run on their machines since the boot, and the originals are then started.
The tests of old formats run many copies of one home, so each copy now has its own witness.

**What failed.** At first the witness kept the highest number since the boot, which does not tell two histories apart.
