# K22: two passing faults were taken for damage

**How it showed.** One failed read of `data.synced` made a peer blank. A power cut during a start set a whole store aside.

**Cause.** A read's error was dropped. Pebble names a new manifest before it syncs the directory.

**Fix.** The start fails on that error, and the directory is synced after a manifest is made.

**Test.** `internal/store/passing_test.go`.

**Cost.** One more sync for each manifest.

**What failed.** Nothing else was tried.
