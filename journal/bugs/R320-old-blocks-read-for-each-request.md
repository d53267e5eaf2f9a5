# R320: a busy arc read its disk for every request, and then stayed overloaded

**Found by** the promise check, in ringstress's `overload`: writes still timed out half a minute after three times capacity had ended.

**How it showed.** With counters in the peers, one run recovered and then relapsed at 60% of capacity. The coordinator and two voters spent about 8 ms on each request, against 0.3 ms before.
It saved 120 writes a second, in 45 tiny blocks, until the load stopped.

**Cause.** Each request names the last block that its client saw committed, so that a holder can tell whether its disk has gone back. A log knew the hashes of its last 17 blocks, and scanned the store for any other.
In a busy arc 17 blocks take under half a second, so with 500 clients most requests cost a scan. A profile of another run's overload gave those scans about 40% of the time that peers spent on requests.
It feeds itself: the fewer requests get in, the smaller and quicker the blocks, and the older what each client saw. The relapse itself was not profiled. It has not come back since the fix.

**Fix.** `blocklog/conflict.go` keeps the names of the blocks on the disk in memory, and reads each at most once.

**Test.** `TestRequestsThatNameOldBlocksDoNotEachReadTheDisk`. [R321](R321-patience-as-long-as-the-timeout.md) has the runs of the trial.

**Cost.** 40 bytes for each block that an arc keeps, about 80 kB, if any client has lagged.
