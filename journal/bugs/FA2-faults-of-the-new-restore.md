# FA2: the new restore refused a backup that fitted, and had three more faults (also FA3, FA4)

**Found by** a tester of those fixes, on real peers, before any release.

| Id | Showed | Cause | Fix |
|---|---|---|---|
| FA2 | `--replace` called an app's own backup too large | Payments were counted by their JSON | Records count only a fixed size |
| FA3 | With `--edited`, a backup of an unfinished restore gave one member the missing accounts' sum | Its limit carried that | Such a file's limits are taken from its roster |
| FA4 | After a rekey, a plain import shut every member out | It renewed every group's secret | It renews none |
| | Restoring an older backup and then the newest lost accounts that were at 0 | The first restore looked like a closing | The entry remembers accounts that only a restore took away. Comparisons leave that out (FF4), and a closing ends it |

**Tests.** `TestAHistoryIsNotCountedAsMoreThanItStores`, `TestABackupOfAnUnfinishedRestoreGivesNobodyAFalseBalance`, `TestAPlainImportAfterARekeyShutsNobodyOut`, `TestAnOlderBackupClosesNoAccountAgainstANewerOne`.

**Cost.** None.
