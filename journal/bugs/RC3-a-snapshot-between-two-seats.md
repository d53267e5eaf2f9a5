# RC3: a snapshot from between two seats raised no doubt

**Found by** a tester of recovery, by reading. The simulator showed it.

**Showed.** A voter went back to a time when it had given its arc up, and copied the arc from voters that had gone back too. A recovery counted it as a survivor, though it lacked a saved write.

**Cause.** Only the arcs that the disk held were doubted. Its note that it had signed nothing since it left was believed.

**Fix.** Every arc that the peer has ever held is doubted, until it has caught up with a super-majority there.

**Test.** `TestASnapshotFromBetweenTwoSeatsMakesNoSurvivor`.

**Cost.** One small write for each such arc at a reboot.
