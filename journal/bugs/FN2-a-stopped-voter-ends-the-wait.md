# FN2: one voter that was stopped ends the wait of those that know that their disks went back

**Open.** If a voter is stopped while writes are saved, and the disks of all that have those writes go back to snapshots, the arc does not wait for the stewards once that voter is back. It serves the older state and loses saved writes, even with no reboot and every witness right.

**Concerns** saved data.

**Found by** a tester of the fixes, on real processes with ext4 images. It takes more than f old disks, like all of [K3](K3-old-disks.md), and is no regression.

**Showed** at 0768b630, 2 times of 2. One voter of four is stopped, and all four disks get a snapshot. The other three save `tuesday`. All four snapshots are restored, and all start.
Within seconds a new client read `monday`, a put was confirmed, and nobody warned. With that voter left running, the arc waited (1 of 1).

**Cause.** Once all members have answered, `revival.Roll.Settled` lets a voter that knows that its disk went back take its seat if any one voter is seated. The stopped voter agrees with its witness, so it is seated.
But it never had the write: only f + 1 sound voters are sure to include one that signed it.

**Test.** `TestAVoterThatMissedAWriteDoesNotEndTheWaitOfThoseThatLostIt` is marked. It also shows that the stopped voter's own disk need not be restored.

**To try.** Ask for more than f seated voters. That should also close what is open of [FL1](FL1-three-ways-round-the-wait.md), where one voter only doubts.
The cost is that an arc whose one sound voter does have everything waits for the stewards too.
In a trial of that one line the marked test passed, and `TestVotersThatKnowThatTheirDisksWentBackNeedOneThatDoesNot` failed for that cost, in its case of three restored disks. Nothing else was run, and the change was not kept.
