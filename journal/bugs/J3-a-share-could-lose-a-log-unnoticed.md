# J3: where directories cannot be synced, a power cut could take a log unnoticed

**Fixed.** A review of disks suspected this, and a model of such a disk showed it: the log's file and the mark's last number went together, and the store passed for whole.

**Fix.** Once a directory has refused a sync, the mark is synced with each write. The voter then notices the loss, and catches up before it votes.

**Test.** `TestALogWhoseNameCouldNotBeSyncedIsMissedAfterAPowerCut`.

**Cost.** A second sync for each vote, on such file systems alone. It was not measured.
