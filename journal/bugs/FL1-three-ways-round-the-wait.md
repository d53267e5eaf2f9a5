# FL1: three ways round the wait after every disk went back

**Open.** If every voter's disk goes back to a snapshot with no reboot, and one of them is mounted at another path, the arc does not wait for the stewards. It serves the older state and loses saved writes.

**Concerns** saved data.

**Found by** a tester of [K3](K3-old-disks.md)'s wait, on real processes with ext4 images.

**Showed.** In each of three runs, 2 times of 2, a new client read an old value, a put was confirmed, and nobody warned.

**Cause.** `askWitness` doubted these disks, but did not know them to be old. One such voter takes its seat once all have answered, and so ends the others' wait.

| Run | Why the witness showed nothing | Now |
|---|---|---|
| Monday's snapshots are tried, and then Tuesday's, which lack Wednesday's writes | Monday's start wrote its lower number over the witness | Fixed. The witness also keeps the highest number since the boot |
| The snapshots are from before the upgrade | A store with no run's id was taken for a wiped one, and version 0.4 wrote none | Fixed. Only a store that this start made is spared |
| One snapshot is mounted at another path | The witness's number counts only for its own directory | Open |

The highest number counts only against a disk that disagrees with the last run. So a restart after an accepted outage brings no wait back, and nor does the newest disk if it is put back at once.

**To try.** Drop the comparison of directories. It also keeps apart unrelated stores that have one key, as copies of the saved homes in tests do, so each of those first needs a witness of its own. That was not tried.

**A lead,** that numbers do not tell two histories apart, has since been shown on real processes: [FN1](FN1-disks-from-before-an-accepted-outage.md).

**Tests.** `TestASecondSnapshotIsKnownToBeOldThoughItIsNewerThanTheFirst`, `TestASnapshotFromBeforeTheUpgradeIsKnownToBeOldAndAWipedDiskIsNot`. `TestASnapshotThatIsMountedElsewhereIsKnownToBeOld` is marked.

**Cost.** 8 more bytes in the witness, which no release has had. In the first two runs the arc now waits for the stewards.
