# X5: a voter whose syncs hung called itself healthy

**How it showed.** After 90 s `/healthz` was 200, and nothing warned.

**Cause.** Nothing timed a sync.

**Fix.** The store notes when its sync began. After 10 s it warns, naming the directory, and `/healthz` gives 503 without waiting for the loop.

**Test.** `TestASyncThatHangsIsReportedUntilItEnds`.

**Cost.** None.

**What failed.** Nothing else was tried.
