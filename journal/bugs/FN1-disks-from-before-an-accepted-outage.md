# FN1: disks from before an accepted outage were believed, and the writes since were lost

**Found by** a tester of the fixes, on real processes with ext4 images, from a lead in [FL1](FL1-three-ways-round-the-wait.md). It takes more than f old disks, like all of [K3](K3-old-disks.md), and is no regression.

**Showed** at 0768b630, 2 times of 2. Four voters save `tuesday`, and those disks are kept. Monday's snapshots are restored, and the arc waits until `checkpoint --accept-outage`. Apps save `wednesday` and 20 more writes.
Tuesday's disks are put back, which is the first remedy that the warning gave. Within 4 s a new client read `tuesday`, a put was confirmed, and nobody warned. With 900 writes after the outage, the arc waited (1 of 1).

**Cause.** `askWitness` knew a disk to be old only if its number was below the highest since the boot. Numbers do not tell two histories apart: Tuesday's disk has the highest until the new history passes it. So it was only doubted, and that wait ends once all members have answered.

**Fix.** A store keeps the id and the last number of each of its last 64 runs. It is old unless one of those is the witnessed run, and got as far as the witness. The highest number is gone.

| Option | Why not |
|---|---|
| The node tells the store when a doubt ends, and only then does the run count | A run can also sign with no doubt ending, in an arc that it has just joined |
| Any disk that is not the last run's is old | A sound home that ran as a service and then by hand has two witnesses, and would be taken for old. So would one that crashed between naming its run and telling the witness |

**Tests.** `TestADiskFromBeforeAnAcceptedOutageIsKnownToBeOld` and `TestASnapshotThatHasSinceRunUnderAnotherWitnessIsStillKnownToBeOld` failed before. `TestADiskThatHasSinceRunUnderAnotherWitnessIsNotTakenForOld` guards the other side.

**Cost.** Putting the newest disks back no longer ends the wait by itself, once peers have run on older ones. The stewards then recover the arc, which loses nothing that those disks have.
The last step of `TestASecondSnapshotIsKnownToBeOldThoughItIsNewerThanTheFirst` demanded the opposite, and now demands this. A store keeps up to 1.6 kB more.
