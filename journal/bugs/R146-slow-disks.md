# R146: voters with slow disks deposed a coordinator for their own syncs

**Showed.** With syncs of 400 ms, `TestAFloodIsRefusedUnsentOnceTheArcFallsBehind` lost its coordinator, and some writes, on 3 seeds of 8. It began once commits were synced too.

**Cause.** A vote that waits for a sync under way, and then for its own, took 870 ms of a timeout of 820.

**Fix.** `pacemaker/disk.go`. A voter adds to the timeout what its own votes have lately waited for the disk, beyond 100 ms and up to 1 s.

**Test.** The same, unchanged.

**Cost.** Such a voter is as much slower to complain of a dead or lying coordinator.
