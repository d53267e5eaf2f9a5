# DK3: restored voters did not wait for a holder that was still starting

**Fixed.** A tester of disks took three of four disks back to snapshots, and started the sound fourth peer 2 s after them. A read proved the old value, and the arc then halted with two histories.

**Cause.** The wait of 5 s skipped members that were down, and a refused connection makes one so at once.

**Fix.** A voter that is probed by others during its own restart counts them. If more than f are starting, itself included, it waits the whole 5 s for every member.
Only the last f to start can miss that, and they cannot serve alone. No message has changed.

**Test.** `TestRestoredVotersWaitForHoldersThatAreStillStarting`.

**Cost.** If more than f voters start together while a member is dead, they sign 5 s later. A lone restart costs nothing more. A holder that is later still is [K3](K3-old-disks.md).

**What failed.** At first voters that entered a new epoch together waited too, so a handoff beside a dead member could stop the arc for 5 s. A test of slow upgrades showed that.
