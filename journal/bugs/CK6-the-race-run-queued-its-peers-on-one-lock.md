# CK6: the race run queued its peers on one lock

**Found by** CI, at 6bfa702f. Four tests failed under the race detector, each by a timeout and with no data race, and that step took 918 s.

**Showed.** `TestAnAppThatIsOverItsQuotaDeletesAndIsRestoredAfterARekey`, `TestAFileThatDoesNotFitBesideLoansRecordsReplacesNothing`, `TestBalancesSumToZeroAfterAnImportDuringPayments` and `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk` failed.
On a busy machine the step failed likewise, and two tests of quotas had not ended after eleven minutes.

**Cause.** There were three. [R192](R192-race-run-starves-rings.md) had met the same signs, and only ran fewer tests at once.

| Cause | Evidence | Fix, in `.ci/run` |
|---|---|---|
| In a race build Pebble takes a stack trace for each table that it reads. Go prints those under one lock, which all the peers of a test process share. Loans read many small ranges | It was half of the first test's profile. Without it the two tests of quotas took 29 and 109 s, on a machine as busy | The race run builds with a copy of Pebble whose `file_cache.go` counts open iterators as in other builds. Its other checks, and the detector, are as before |
| The detector maps its memory anew for every large buffer | A test of a full disk spent 86 s in the kernel, and 9 s with the fix | `clear_shadow_mmap_threshold` has it cleared in place. The commands that tests start now inherit `GORACE` |
| Tests with short limits got free cores without the detector, and none under it | The test of refused writes still failed on a busy machine, with the first two fixes. The import during payments took 7 to 35 s a try there, and 3 tries of 10 were overlapped | Those tests run in a step of their own, with four more that had failed beside others |

No test's limits, workload or seed changed, and every test that ran under the detector still does. The product did not change.

**Test.** None of its own: `.ci/run` shows it.

**Cost.** Under the detector, an iterator that is left open is reported with no stack. A newer Pebble may need another edit, and the script stops if this one matches nothing.
