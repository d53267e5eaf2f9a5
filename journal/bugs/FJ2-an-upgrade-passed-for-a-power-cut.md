# FJ2: an upgrade passed for a power cut (also FJ7)

**Fixed.** A tester of K3's fix upgraded voters together. One late standby kept their arc out, and `recover` counted none of them. No release had it.

**Cause.** Version 0.4 keeps no witness, so each first start on this release doubted its disk.

**Fix.** A store that has never had a witness is not doubted if it has run since the machine booted, and no witness of that peer exists.

**Test.** `TestAnUpgradeIsNoReasonToDoubtADiskButAReturnToBeforeItIs`.

**Cost.** A return to a snapshot under version 0.4, with no reboot, goes unnoticed as it did there. Where no witness can be kept, voters that are upgraded together still wait for every member.
