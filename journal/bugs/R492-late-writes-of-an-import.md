# R492: an interrupted import's late writes cut lists short after its rerun had ended

**Found by** a tester of the clients and one of the operator's tools, each on real peers.

**Showed.** An `import --replace` was stopped while its link was down, or its coordinator paused. The rerun exited 0, and the app appended to the restored lists.
Then the first run's writes arrived: lists of 150 items had 100, and the app's confirmed appends were gone. That was so in 15 runs of 17.

**Cause.** The write that replaces a key had no check, and nor had the deletes of `--replace`. A write stays valid for up to a minute.
Reading the code gave a third case: a late write that makes a key checked only that it was absent, so it could undo the app's deletion.

**Fix.** Every write of an import checks that its key is as it was read: by its version, also if it cannot be unsealed, or by its mark if it is absent. If the check fails, the import reads the key again, up to ten times.
So a rerun also carries on when a late write lands in it, where it exited 4.

**Tests.** `TestAnInterruptedImportsLateWritesUndoNothingAfterItsRerun`, `TestARerunCarriesOnWhenALateWriteLandsInIt`, `TestAnImportNamesAKeyThatNeverHoldsStill`, and both testers' scripts.

**Cost.** `--overwrite` and `--replace` stop at a key that a running app writes faster than they can read and write it. Deleting an unreadable key takes one more read.

**Limits.** The interrupted run's writes are of unknown outcome, so they may still change a key that nothing has written since. That matters only if another file is imported within the minute, or none.

**What failed.** The first draft took a mark of 0 for none, and a void mark for a real one, so it could make no key under the first release's rules.
