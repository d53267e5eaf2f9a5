# OP29: an interrupted restore that only just fitted was refused on every further run

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers. No release had this.

**Showed.** `import --replace` passed its check with under 2 kB to spare, deleted the app's keys, and was interrupted. Each rerun ended `full`.

**Cause.** The rerun counted the first run's loans' records as lasting, and allowed for them again.

**Fix.** An import that has less to spare than its allowance for loans keeps one key until it ends, whose name has what lasted at first. A rerun that finds it takes any growth since, up to the allowance, for its own loans.
An import into an empty app needs no such allowance. Its rerun was refused too, for the half of a list that it had written. That no longer counts as something to lose.

**Test.** `TestARestoreThatOnlyJustFittedIsResumed` failed before, as did `TestAStoppedImportResumesAndLeavesNoPadding` for an empty app.

**Cost.** About 200 bytes of that allowance. The key stays until an import finishes, so ids that an app keeps meanwhile can pass for loans.

**Rejected, on paper.** Taking the larger of what lasts and the allowance would pass a first run beside kept ids, which no client can tell from loans' records.
