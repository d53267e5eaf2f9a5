# FN2: one voter that was stopped ended the wait of those that know that their disks went back

**Found by** a tester of the fixes, on real processes with ext4 images. It takes more than f old disks, like all of [K3](K3-old-disks.md), and is no regression.

**Showed** at 0768b630, 2 times of 2. One voter of four is stopped, and all four disks get a snapshot. The other three save `tuesday`. All four snapshots are restored, and all start.
Within seconds a new client read `monday`, a put was confirmed, and nobody warned. With that voter left running, the arc waited (1 of 1).

**Cause.** Once all members have answered, `revival.Roll.Settled` let a voter that knows that its disk went back take its seat if any one voter was seated. The stopped voter agreed with its witness, so it was.
But it never had the write: only f + 1 sound voters are sure to include one that signed it.

**Fix.** It needs more than f seated voters. `models/lapse.pml` came first: it holds, and refutes the old rule. The searching liar then played 352 seeds of four games, and found nothing. It has no move that restores a disk.

**Test.** `TestAVoterThatMissedAWriteDoesNotEndTheWaitOfThoseThatLostIt` failed before. It also shows that the stopped voter's own disk need not be restored.

**Cost.** If a super-majority know that their disks went back, the arc waits for [a recovery](OP30-an-accepted-outage-repeated-versions.md) even if the sound voters have every write. Nobody can tell that run from this bug's. The recovery then loses nothing.
`TestVotersThatKnowThatTheirDisksWentBackNeedMoreThanFThatDoNot` and ringstress's `restores` demanded service in that run. They now demand the wait, and every saved write after it.
