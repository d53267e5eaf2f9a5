# FI2: a restore did not count what no deletion frees

**Open.** `import --replace` can still delete keys and then stop with `full`, if the file is one group that leaves no room for its loans' records, or the app has both unreadable keys and many kept ids or loans.

**Concerns** saved data.

**Found by** a tester of the fix for [BK11](BK11-a-near-miss-deletes-first.md), on real peers.

**Showed.** Kept request ids took 176 kB of 1 MB. `import --replace` of 0.92 MB passed its check, deleted the app's keys, and stopped with `full`. [Loans' records](FI1-loans-records-pile-up.md) did the same.

**Cause.** The check compared the file with the whole quota.

**Fix.** If the file does not fit beside all that the app uses, the import counts the app's keys, and takes the rest of its usage off the quota.

**Test.** `TestAFileThatDoesNotFitBesideLoansRecordsReplacesNothing` failed before. `TestAFileThatLeavesNoRoomForItsOwnLoansReplacesNothing` shows what is left.

**Cost.** One more reading of the app, in that case.

**Left.** It can still delete and then stop in three cases: the app also has unreadable keys, whose sizes it cannot learn; ids come to be kept while it runs; or the file is all in one arc, and leaves no room for new loans' records.
