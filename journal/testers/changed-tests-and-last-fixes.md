# Testing the later fixes to disks, links and the stewards' commands

Unchanged programs ran as separate processes, at fd275bf6 and 039de38f. No confirmed write was lost, and no read was wrong.

## Finds

Each passed its control. FG2 to FG6 were also run at 039de38f, which changed no steward's code.

| Id | What happens | Cause | Runs |
|---|---|---|---|
| FG1 | FC4 remains. One voter sleeps, and a cut begins 5 s into a steward's removal. The other steward does the same beyond it. After the heal, neither governs the whole ring | the census waits for the sleeper after the first arc was asked, and nobody asks again | 3 of 3 |
| FG2 | DK1 remains, rarely. If `data.synced` cannot be read, every start exits, and says that the next will mend it | the second start reads only `data/` | 3 of 3 |
| FG3 | `publish` fails without the root key, which the manual says can be kept elsewhere. 0.4 succeeds | FC2's fix loads it first | 3 of 3 |
| FG4 | FC1 and FC3 remain, rarely. With `--accept-outage`, revoking a device and two voters behind a cut exits 0 on one voter's word. The device then writes | revoked voters count as confirming | 3 of 3 |
| FG5 | FC2 remains, as in 0.4. With 3 public voters and 4 phones, one absent public voter makes `revoke` exit 1, though six have it | publishing, which comes before the fixed step, asks only public voters | 3 of 3 |
| FG6 | KN11's advice goes in a circle: each steward refuses the other's draft. It ends when the one who did not revoke drafts twice | his refused draft uses up her number | 4 of 4 |

## KN11 and KN18

Copies of their scripts allowed exit 75. In five rings of KN11, `revoke` exited 75, and the repeated revocation was refused in three (FG6).
Wherever the advice was followed to its end (3 rings), all four arcs refused the key. KN18's copy passed twice, and still shows the bug on 0.4.

The tests in `both_sides_test.go` are weaker than the scripts:

- KN11's has one arc, never runs `publish`, and has the other steward draft, so it misses FG6.
- KN18's keeps the case that failed, a new app. It leaves out the running gateway, the older app and the heal.
- FC4's checks only the refusal's words, and neither that no peer took the removal nor that a late `publish` can succeed.

## What held

| Trial | Result |
|---|---|
| The scripts of FC1 to FC5, DK1 to DK5, LK3, LK4, KN17 and ST9 | right, once each |
| 47,108 writes, each read back, through 111 restarts, pauses, wipes and restores | none lost or stale |
| Over 1,000 restores whose first starts were killed, and 245 whose starts were not | a kill rarely loses the warning's line in the log, as in 0.4. In the 3 cases examined, the peer still knew, and did not vote |
| 321 writes of 1 MB with UDP blocked, through 14 faults | all confirmed and read back |
| Failed reads of a table, the manifest, the options and both logs | the second start set the store aside |
| Two of four voters' disks hang | `revoke` exits 75, and SIGTERM ends such a peer in 20 s |
| DK3 with starts spread over 19 s | the new value was served |
| Three of four voters confirm a revocation beside a raised threshold. One dies, and two leave | the key stays shut out |
| 21 revocations on 20 peers, 11 of them phones, with one or two paused. For 12, the peers ran 0.4 | all bound in every arc. Five raised FG5's false alarm |
| A removal published late, with one voter asleep | it succeeds |

## Changed tests

Every change to an older test was read, up to 039de38f. None was deleted without a successor. These had not been judged, or had changed again.

| Test | Verdict |
|---|---|
| `TestOneArcsDoubtAboutTheSecretOutlastsALaterMismatch` | was weaker, as it reached no later mismatch. It does again at 039de38f |
| `TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce`, `TestATransactionAcrossArcsThatIsResentAfterARekeyAndTheUpgradeAppliesOnce` | **weaker, by design (R83):** ids from rules 3 and 4 get `outcome_unknown`, not their first answer. They must still apply once |
| `TestARememberedCohortServesThoughEverySeedHasGone`, now `…OnlyOnceASeedHasAnswered` | **reversed, by design (R980):** weaker on service, stricter on safety. A real client in regular use outlived all four of its seeds |
| `TestAFailureIsNoOutcomeWhileAnotherArcIsOut` | as strict again on time, and on telling the arc. It still gives up certainty while that is out (PC5) |
| `TestAnImportCannotBringAKeyBackUnderSlowClocks` | as strict again for imports, under both live rules. A plain dated put is covered for only 5 s |
| `TestMembersFromTheCommandLineSurviveExportAndImport`, `TestTheStewardBringsBackAnArcThatLostItsSuperMajority` | stricter: their lost checks are back |
| `TestAWrongClockCostsOneAttempt`, `TestAClockThatIsFarOutCostsNoAttempt`, `TestTheWaitForSlowClientsPassesWithThem` | as strict. Their set-up skips the new probe. With it, the first two commit in one attempt |
| `TestOverloadIsRefusedEarlyAndEndsWithItsCause`, `TestALedgersFloodOnSlowLinesEndsWithItsCause` | stricter: more seeds and slower lines, in cases that are marked as failing |
| `TestAnOwnersSlipsLoseNothing`, `TestAWriteWhoseResendWasToldFullDoesNotApply`, `TestMembersGetBackInAfterTheFileThatResetOneIsLost`, the liars' games | stricter: cases added |
| `TestAHolderThatACapturedArcOverfillsKeepsItsOtherArc`, the interrupted handoffs, `exportLedger`, `onModel` | as strict: helpers were split or widened |
| The fakes of groups, seats and arcs, the simulator's lines and relays, the ballast's test, the index of bugs, `probe.pml` | as strict: they follow the code, or only words changed |

## Not reached, and leads

- R1162 is not confirmed: 600 callers from 12 addresses shut nobody out of either release. No browser tried LK3's extra round trip.
- J3, M12 and CR4's fix were only read. No cohort had over 7 voters.
- KN17's script delays only `fsync` and `fdatasync`, but the log syncs by `io_submit`, so its peer goes on voting. It should delay that too.
- From reading: DK5's fix erases a damaged store after an hour though the new copy has not been made.
- From reading: a steward who puts herself out gets exit 0 with no arc's roll call.
