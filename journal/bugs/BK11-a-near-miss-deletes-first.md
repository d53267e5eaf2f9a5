# BK11: a restore that missed its quota failed after deleting keys

**Found by** the author of BK10's fix, by reading.

**Showed.** `import --replace` of 4,500 small keys, under a quota of 500 kB, deleted the app's keys and then stopped with `full`.

**Cause.** The check before deleting knew only a lower bound of the file's size. It also passed any file up to what the app had, though the quota had since been lowered.
And a file that did fit could fail: one list on 256 arcs got 98.4% of the quota, since some arcs have none of the lenders that clients ask.

**Fix.** The import counts each line as arcs will, and adds what stays: groups' secrets, invitations and other members. It also checks each group's limit.
A restore that finds no room asks four times as many lenders, and bears 16 times as many misses.

**Tests.** `TestAFileOfTooManySmallKeysReplacesNothing` and `TestARestoreCanGatherAllOfTheQuotaInOneArc` failed before. `TestAnImportCountsMembersRecordsAsArcsDo` compares the two counts to the byte.

**Cost.** One more read in an app with members. An app that is over a lowered quota cannot `--replace` with its own backup.

**Limits.** No check can foresee that holders run out of room, or that the app writes meanwhile. [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md) has what it missed.
