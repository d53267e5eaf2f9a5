# CK3: an upgrade from 0.1 passed for a reboot

**Fixed.** After an upgrade from version 0.1, an arc waited for every voter and standby, as after a reboot. Nothing was lost, and no release had it.

**Found by** a run of the long trials. In `firstatonce` (seed 250257) one voter was dead, and three arcs of four waited until it was started 2 minutes later. Their voters said that most of their machines had restarted. None had. `atonce`, from 0.2, passed.

**Cause.** [FJ2](FJ2-an-upgrade-passed-for-a-power-cut.md)'s fix spares a store that has run since the machine booted, and tells that by the time of `data.synced`. Version 0.1 wrote no such file, so every voter doubted its disk. A store that 0.1's own code had just written was doubted, whether killed or closed.

**Fix.** A store of format 1 with no mark goes by the time of Pebble's log, which 0.1 wrote at each start and sync. No other file counts, since this release writes its ballast there first. A later store whose mark is missing is still doubted, and so is any whose peer already has a witness.

**Test.** `TestAnUpgradeFromAStoreWithNoMarkIsNoReasonToDoubtIt`. It also fails if any file counts, or any format. `firstatonce` passed on the same seed, in one run: the last request failed 11 s after the kill, where it had been 136 s.

**Cost.** FJ2's, now for 0.1 too: a return to a snapshot or a backup under that version goes unnoticed, as it did there, if the log's time is later than the boot. [CK4](CK4-a-failed-first-start-hides-a-reboot.md) is an older gap in the same rule.
