# FP2: the padding of an interrupted `import --overwrite` barred the same import

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), which caused it, on real peers. No release had this.

**Showed.** An outage of 15 s left 8 MB of padding under a quota of 20 MB, with no word of it. Every rerun ended `full`.

**Cause.** `--overwrite` took an earlier run's padding for keys that stay.

**Fix.** It counts, trades and deletes that as `--replace` does. A plain import deletes what its last scan finds of [its own file's](FR1-another-import-deletes-the-padding.md). An error names padding that may be left.

**Test.** `TestAStoppedImportResumesAndLeavesNoPadding` failed before, near the quota.

**Cost.** An app cannot keep keys of its own under that prefix through an import of a file that lacks them.
