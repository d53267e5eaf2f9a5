# P3: a nearly full ring stopped for half a minute at a time

**How it showed.** On ext4, reads got no answer for up to 24 s while one client overwrote large values.

**Cause.** The store compacted on the event loop, and the compaction met a slow ENOSPC for each 64 KiB that the ballast gave up.

**Fix.** The compaction runs beside the loop, and a write waits for it only once a quarter of the working room is gone. What the ballast gives up doubles while the need goes on, up to a sixteenth of itself or 4 MiB.

**Test.** `TestAStoreOnAFullDiskIsNotRefusedForEveryFewWrites`, and the case `overwrite` of ringstress.

**Cost.** Another program that is filling the disk can take the ballast in fewer steps.

**What failed.** Nothing else was tried.
