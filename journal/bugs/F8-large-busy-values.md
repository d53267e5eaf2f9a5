# F8: five large values stopped every export

**How it showed.** The export blamed the limit of 128 keys.

**Cause.** Keys never left the busy set, and a set that was too large was not read at all.

**Fix.** After a read that was too large, only the keys that are still changing are tried. If they stay too large, the error says so. That is now only the way for an export that gets no snapshot: see [T13](T13-live-exports.md).

**Test.** `TestFiveLargeValuesThatChangedOnceDoNotStopAnExport`.

**Cost.** None.

**What failed.** Nothing else was tried.
