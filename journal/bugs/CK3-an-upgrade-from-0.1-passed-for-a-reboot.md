# CK3: an upgrade from 0.1 passed for a reboot

**Open.** After an upgrade from version 0.1, an arc waits for every voter and standby, as after a reboot, or for `checkpoint --accept-outage`. Nothing is lost.

**Concerns** stewards.

**Found by** a run of the long trials. In `firstatonce` (seed 250257) one voter was dead, and three arcs of four waited until it was started 2 minutes later. Their voters said that most of their machines had restarted. None had. `atonce`, from 0.2, passed.

**Cause.** [FJ2](FJ2-an-upgrade-passed-for-a-power-cut.md)'s fix spares a store that has run since the machine booted, and tells that by the time of `data.synced`. Version 0.1 wrote no such file, so every voter doubted its disk.

**Test.** `TestAnUpgradeFromAStoreWithNoMarkIsNoReasonToDoubtIt` is marked.
