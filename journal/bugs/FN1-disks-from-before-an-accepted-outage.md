# FN1: disks from before an accepted outage are believed, and the writes since are lost

**Open.** If every voter's disk goes back to a snapshot, the stewards accept the outage, and the disks from before the restore are then put back, the arc may not wait again, even with no reboot. It serves their state and loses the writes that were saved since the outage.

**Concerns** saved data.

**Found by** a tester of the fixes, on real processes with ext4 images, from a lead in [FL1](FL1-three-ways-round-the-wait.md). It takes more than f old disks, like all of [K3](K3-old-disks.md), and is no regression.

**Showed** at 0768b630, 2 times of 2. Four voters save `tuesday`, and those disks are kept. Monday's snapshots are restored, and the arc waits until `checkpoint --accept-outage`. Apps save `wednesday` and 20 more writes.
Tuesday's disks are put back, which is the first remedy that the warning gave. Within 4 s a new client read `tuesday`, a put was confirmed, and nobody warned. With 900 writes after the outage, the arc waited (1 of 1).

**Cause.** `askWitness` knows a disk to be old only if its number is below the highest since the boot. Numbers do not tell two histories apart: Tuesday's disk has the highest until the new history passes it. So it is only doubted, and that wait ends once all members have answered.

**To try.** Have the node tell the store when a doubt ends. The witness notes that, and from then on every other run's disk counts as old, whatever its number. That was not tried.
The newest disk must still pass if it is put back while the arc waits. `witness_returns_test.go` checks that with a helper which ends the doubt in every run, so its last step would need runs that do not.

**Test.** `TestADiskFromBeforeAnAcceptedOutageIsKnownToBeOld` is marked. It passes with 200 writes in place of its 20. It tests the store alone, and ends the doubt by deleting the two keys. The node does that at every start, so a fix must give the test its new signal.
