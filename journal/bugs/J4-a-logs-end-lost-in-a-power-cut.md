# J4: a power cut that took the mark and the log's end passed for a crash

**Fixed.** A reviewer of the log suspected it, and it was true: the mark is not synced, so the two can go back together.

**Fix.** Such a disk is the same as a snapshot from just before the cut. A power cut always takes the witness, so the voter [waits for any holder that knows better](../waiting-after-a-power-cut.md).
If every holder's disk loses a synced write, that is [K3](K3-old-disks.md).

**Tests.** The reboot in `TestOnlyAWitnessInMemoryVouchesForADisk`, and `TestRestoredVotersWaitForTheLastHolderOfASavedWrite`.

**Not taken.** Syncing the mark doubles the syncs of a vote, and a disk that drops one synced write can drop that one too.
