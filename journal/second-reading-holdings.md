# A second reading of the fixes to holdings, restarts and catching up

This reading is model-made, by a reader that wrote none of the fixes. "Other seeds" is `RINGCOHORT_TEST_SHIFT` from 1000 to 6000.

## The fixes

| Fix | Tried | Result |
|---|---|---|
| K3, a false fork | Read each of the conflict's tests against pruning, staged writes, copies, named certificates and forgeries. Logged every fork in the searching liar's 710 games | None with at most f liars. All 20 were in the game with a captured arc |
| K3, a missed fork | Backups from before a handoff | **Broken:** [R32](bugs/R32-backups-of-an-earlier-epoch.md), fixed in part |
| | Its tests on other seeds | One failed on 5 of 6. The sound voter was killed with its last commit unsynced, and then had only a certified block, which any later term may drop. That is a limit, now in the manual |
| K3, NAT | 40 runs with the one sound voter behind NAT, and 30 with one sound standby (9 behind NAT), after outages of up to 7 minutes | No old value. Lossy links were not tried: a lost dial could outlast the 5 s, and the arc would then stop at a fork |
| K3, `Seen` | Read for false claims, splits, recoveries, and versions that other arcs give | A claim refuses only its sender, with a reason that ends no request. A recovery starts the client afresh |
| K3, recovery | The peers of the history that was given up return | They rejoin, and report the blocks that they lost |
| Y6 | One voter is locked alone, its timeouts are lost, and six liars vote for nothing | One term is wasted, and the write takes 1.9 s. Nothing tested that the lock is shown to the others, without which it takes 29 s. `TestAVoterThatIsLockedAloneCostsOneTerm` now does |
| S16 | Other seeds, and each rule read against a liar that ends and begins its runs | Holds. The second opinion had no test, and now has one |
| S2, S3 | Other seeds. Traced each way of giving up a holding to its note | Hold |
| Z1 | Other seeds | Holds on four. On two the set-up displaces too few founders, which follows from positions alone |
| S8 | A wiped voter that is stopped during its copy, loses its seat, and leaves. A copy of 9 minutes | Holds. On one seed K17's set-up times out, as below |
| L10 | Other seeds | Holds on all six |
| R30, R31 | Each fix taken out. Other seeds | Each test then fails. They hold |

No test needs the rule that a restart does not end in an epoch known to be over; in those tried, the ending's certificate stops the voter first.

Two things that d6ef6ac does too, and that were not traced. With uplinks of 80 kbit/s a newcomer gives its copy up every few minutes, and was not seated in an hour.
With four voters on 2.4 Mbit/s, 100 writes of 30 KB change the coordinator up to 120 times, and the slowest takes up to 6 s.

## Changed tests

| Test | Verdict |
|---|---|
| `TestABlankVoterGivesNoWordUntilItHasRecovered` | Stricter |
| `TestReturningHoldersEndARollbackOrSaySo` | Stricter. The old client's refusal has a test of its own |
| Y6's and S2's set-ups, and the puppet's `certify` | Only moved |
| `TestSafetyNeedsEveryRule` | Stricter |
| `TestTheSearchingLiarFindsRemovedRules` | As strict. It tests the search, and with the lock in, those two rules guard against no fork that it could find. Each still has its own removal |
| `TestTheCheckerCatchesPlantedBugs`, changed by this reading | Clients that had receipts refused the arc, so signing before the sync showed only as a stall. That build now takes `Seen` out too, and all 8 seeds lose a write |
| `TestAHolderKeepsItsHistoryWhenTheOtherHasChangedCohort`, changed by this reading | The sound voter now stops with its disk whole. It asserts the same, and passes on 8 seeds |
