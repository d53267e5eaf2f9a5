# FL3: homes that were all copied back asked for a remedy that does not work

**Found by** a tester of [K3](K3-old-disks.md)'s wait for disks that are known to have gone back, which caused it.

**Showed.** With every home restored from a backup and no reboot, `status` advised `checkpoint --accept-outage`. Only `recover` helps.

**Cause.** Those voters are blank too. The new wait kept their seats lapsed, and so hid a blank voter's warning.

**Fix.** A blank voter is spared that wait. It vouches for nobody, and needs a super-majority with whole disks anyway.

**Test.** `TestRestoredHomesAskForARecoveryAndNotAnAcceptedOutage`.
