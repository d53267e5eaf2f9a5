# FJ3: after an accepted outage, restored voters counted as survivors

**Found by** a tester of the fixes to recovery, on real processes.

**Showed.** Four voters of seven came back from snapshots, and `checkpoint --accept-outage` could not help them. `recover` then said that every saved write was kept, and one was lost.

**Cause.** The checkpoint gave each its seat back, and also erased the doubt that [RC1](RC1-restored-survivors.md) goes by.

**Fix.** The doubt stays until the voter has caught up with a super-majority.

**Test.** `TestAnAcceptedOutageMakesNoSurvivorOfADoubtedDisk`.

**Cost.** A voter that is restarted before then needs another such checkpoint.
