# A check of the repairs to agreement

It covers a35bade, 21f1284, 7b68bb9, 697c38e and e81dca7. All runs are simulated. No real process, earlier release or race detector took part, and no repair was taken out to see its own test fail.

| Repair | Tried | Result |
|---|---|---|
| R241 | Cuts that outlast its three minutes | Lost writes: [R270](bugs/R270-a-denial-that-lapsed.md). Lost milestones: [R272](bugs/R272-a-cut-erases-the-past.md) |
| R100's halt | A liar, and lost answers | A stop: [R271](bugs/R271-a-halted-sleeper-stops-asking.md) |
| R240, R242, R244, R230, R231 | Read, and their own tests run with three more values of `RINGCOHORT_TEST_SHIFT`. No new case | They pass |
| R243 | Read, and its own test run. A roll call ends before its holding changes cohort, so it credits no wrong seat | Nothing found |
| R232 | Only read: the loop counts turns, so it ends | Nothing found |

By reading only: a holder that nobody contradicts still gives its data up 3 s after f liars and one honest voter say that they cannot tell. The honest one may be a newcomer that lacks the past as yet.

## The tests that they changed

These verdicts are by reading.

| Test | Verdict |
|---|---|
| `TestTheStewardsCanRecoverTheHistoryThatAHolderKept` | Stricter: the old case stands, with a second |
| `TestRetiredKeysCannotHaltASleeperForGood` | Stricter: its mark is gone, and R100 has another marked test |
| `expectSleeperBack`, `TestACoordinatorAsSlowAsTheOthersStays` | As strict: the same steps, moved into helpers |
| `TestAVoterThatIsLockedAloneCostsOneTerm`, `TestVotersWhoseGrudgesDifferSettleOnOneCoordinator` | Stricter: each gains an assertion |
| `TestCohortBearsEveryLie` | As strict: a standby that was not current always failed |
| `TestScenarios` | As strict: the list was empty, so it runs the same scenarios. An empty `-scenarios` now fails, and CI allows no skip |
| The other users of `internal/lab/expected`, in simring, simrun and node | Every limit keeps its value and direction. `assertPromises` makes both of the old checks. A missed limit now ends the test at once |
| That package's own tests | Rightly gone with it |
| `TestLastingChangesOfBudgetAreFollowed` in simring (5925071) | Its assertions are as strict, and it gains one. Its workload changed: the cut may be deeper than half, so it no longer shows that halving alone costs a vote |
| The node tests' check of certificates (26dd346) | As strict for every older test: only the export search names a forger, and what honest peers pass on is still checked |
