# Review of changed tests, abbee437 to 1ff703ca

The reviewer wrote none of them. Verdicts come from reading, unless marked "ran". The reviewer's own changes have [another review](changed-checks.md).

| Change | Verdict |
|---|---|
| `TestAStoreRefusesBlocksBeforeSnapshotsEndItsDisk` | **Was weaker without good reason.** Its model disk was changed to one that says what is shared, and the old one still failed (ran). That case is back, marked R660 |
| `TestRemovalsThatMissEachOtherLeaveASteward` | As strict for this release's commands. **Was weaker** where no notice stands, as for a steward on 0.4. The old test is back, marked FG1 |
| `TestAResendWithinTheHourAppliesOnce` | As strict about applying once. Weaker by design in serving: with its old text the first write gets `unavailable` under a coordinator that is 4 minutes slow (ran). R640 records that cost |
| Three tests in `commit` that use `fallBehindUnseen` | As strict. Their assertions are unchanged, and the old set-up no longer brings their cases about (ran) |
| `TestADatedIDAppliesOnceWheneverItIsSent` | As strict. A probe now delays each sending, and the date moved by 100 ms to keep the same boundary (ran) |
| `TestACallWhoseClocksBothStopDoesNotApplyAfterItsResendWasToldFull` | Stricter. It lost its mark, and gained a case |
| `TestAFailureThatAnArcHasNoRoomForIsStillTheOutcome` | Stricter. The test that it replaces expected a wrong answer (RU1) |
| Kept ids count from their writes, in `txn` and `backup` | As strict. They still compare to the byte |
| `TestANewCardKeepsItsAppsQuota`, `TestAnotherStewardLiftsNoQuotaUnasked`, and `--quota 0` in ringstress | As strict. A council must now name the quota, where a stale one could be kept |
| `govern` no longer gives peer 0 the last seat | Stricter |
| More write-offs, or the last seats, in `TestAnArcIsRecoveredFromItsStandbys`, `TestNoPlanLeavesAMajorityFree` and two more tests of recovery | Weaker by design. Fewer minorities may be recovered (R531). The assertions are unchanged |
| `TestOnlyAWitnessInMemoryVouchesForADisk`, `TestADiskThatIsNotMountedIsNotTakenForDamage`, `TestNoWriteLandsMinutesLateThoughMostClocksGoBack`, and the message of a kept id's `full` | Stricter |
| `TestABusyGroupsWatchersDoNotQueueBehindEachOther` | Stricter, with a case after a cut. Its writes go to one key and not ten, and it passes with ten too (ran) |
| `TestAnImportThatMayNotFinishDropsNothing`, `TestNoCoordinatorCanChooseAnAppsQuota` | As strict. The first gained cases, and the second follows a changed call |
| Marks removed for FJ10, FJ11, FJ13, FI1, FI2, E12, OP28 and R531's write-off | Stricter. The tests are otherwise unchanged |

## The arguments

**R640's holds only while `full` leaves the same id usable.** A call that has heard nothing does look like a new one. But the id could keep `full` as its outcome, or the refusal could give the retry a new id. Both break programs and take room. Those are costs, and no impossibility.

**R531's holds,** by reading. With a survivor of the first recovery dead, the others see the same whether or not it was made.

## Later changes, which nobody else has checked

| Change | Why |
|---|---|
| `TestALateCheckpointLetsColdClientsInAndRetiresReceipts` gives its joiners the day that it gave the other peers | They were a day slow by accident, and now decline the arc. Its assertions are unchanged |
| Four tests of wrong clocks have their cases of 2 minutes marked | That part of PC24's fix was undone ([FN3](../bugs/FN3-sound-peers-decline-fast-voters.md)) |
| `TestAClockThatIsFarOutCostsNoAttempt` also runs with a new id | Only that case still needs the rule which its planted fault removes |
| `TestAVoterNeedsEveryCheckOfABlock` names the check of a block's time in its new form | The code had changed |
