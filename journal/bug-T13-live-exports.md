# T13: an ordinary live app cannot be exported at one instant (open)

**How it showed.** Export gives up on 50,000 accounts at three payments a second, on an app that keeps deleting keys, and on five values of 1 MiB that keep changing (ringstress's `busykeys`). It fails loudly, and leaves the old file.

**Cause.** A round succeeds only if every key that changes during its scan was guessed beforehand, and fits one transaction.

**Fix.** None yet. It needs each arc to serve pages at a pinned height, and a cut across arcs that no transaction straddles.

**Test.** `internal/backup/live_test.go`, marked as open.

**Cost.** None.

**What failed.** Nothing was built. Larger pages and parallel scans only move the threshold.
