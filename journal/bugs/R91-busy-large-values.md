# R91: five large values that kept changing stopped every export

**How it showed.** ringstress's `busykeys` rewrites five values of 1 MiB, ten times a second. The export exited 75 and wrote nothing.

**Cause.** The busy keys were read in one transaction, which can return 4 MiB.

**Fix.** They are read from a snapshot: see [T13](T13-live-exports.md).

**Test.** `TestFiveLargeValuesThatKeepChangingDoNotStopAnExport`, whose values now also change after the pin.

**Cost.** Each value is kept once more while the export reads, and beyond 2 MiB the quota must have room for that.

**What failed.** Nothing else was tried.

**With loans.** An arc that has borrowed has little to spare, so its pin ended though the quota was free elsewhere. The reader now has such an arc borrow before its next try: `TestASnapshotUsesQuotaThatOtherArcsHaveFree`.
An export whose snapshots all lack room goes on to the old rounds, which may still succeed.
