# Review of changed tests, a fourth time

The reviewer wrote none of them. Verdicts come from reading, unless marked "ran". No trial of ringstress and no model was run.

## From b906154d to bfdc2abc

| Change | Verdict |
|---|---|
| `TestVotersThatKnowThatTheirDisksWentBackNeedMoreThanFThatDoNot`, and `restores` | Weaker by design in serving. The argument holds: f sound voters may all have missed a write (FN2, OP30). They still allow no loss, though the recovery has `--accept-loss`. The test gains two restored disks, and the trial wants a whole cohort |
| The last step of `TestASecondSnapshotIsKnownToBeOldThoughItIsNewerThanTheFirst` | Stricter in safety, and weaker by design in serving. The old step expected FN1's wrong answer |
| `TestAnUpgradeIsNoReasonToDoubtADiskButAReturnToBeforeItIs` | As strict. Its mark now ends where that of 0.4 did |
| `TestAnArcServesAfterItsVotersRebootBesideAStandbyThatLacksItsRules` | As strict. It fails without FL2's fix (ran). The old set-up still fails with it (ran), but its standby changed release with no restart. One that restarts as 0.4, before or after the rules rise, loses its place and the arc serves (ran, at five moments) |
| `TestACallThatStopsBeforeItHasHeardItsArcDoesNotApplyAfterItsResendWasToldFull` | Stricter. It keeps its case, and gains two. R640's mark moved to a new one |
| Two cases of `TestAnImportThatMayNotFinishDropsNothing` | As strict. A full group refuses only its own puts |
| A witness for each fixture in `formats`; new helpers in `hung_status_test.go`, `shares_linux_test.go` and `seat_trials_test.go` | As strict. Seeds and assertions are unchanged |
| `usage_is_true` in `ringstress/groups.go` | As strict, about a changed rule. Both bounds move by the 44 bytes that the manual gives for each invented id (R67) |
| `TestJoiningAndSizeBearLiars`, and TypeScript's `uses.ts` | As strict, with its body in a helper; and stricter, with more wrong options |
| `models/lapse.pml` | Stricter. It keeps its old behaviours, and gains known-old disks and accepted outages |
| Marks removed for FN1, FN2, FL1, FL2, CK4 and two cases of FI2 | Stricter |

| Tester's script | Is it wrong? | Its replacement |
|---|---|---|
| KN11 | Its set-up is: it wants status 0 from a revocation that half of the arcs lack, and gets 75 (ran) | `overtaken` is **weaker by design.** The script wanted no arc to obey the key 75 s after the cut. The trial lets arcs do so that a status of 75 named. [R80](../bugs/R80-former-council-and-one-arc.md)'s argument holds: such an arc cannot tell that checkpoint from a forgery. The manual states this limit, and the known issues do not |
| KN16 | No. It shows the open bug R914 | None is needed |
| KN18 | Its set-up is, in the same way (ran) | `missedrecovery` is stricter. It has the same steps and bound, and also compares values and wants no answer from the minority. Its four clients may be served at different moments |

## Earlier changes

| Change | Verdict |
|---|---|
| `TestALateCheckpointLetsColdClientsInAndRetiresReceipts` | As strict about checkpoints. With joiners that are a day slow it stays at epoch 3 and fails (ran), since those decline the arc by design (PC26) |
| `TestAClockThatIsFarOutCostsNoAttempt` | Stricter. It keeps its case, and also passes without `assumeLife` (ran) |
| The planted "time is not ahead" | As strict. It removes the whole check, and is caught (ran) |
| `TestAnUpgradeFromAStoreWithNoMarkIsNoReasonToDoubtIt` (CK3) | Stricter. It keeps its assertion, and gains four |
| `earnsVote` | Weaker by design than in 0.4, and now no more than its reason needs. Only a liar that said it was private is excused |
| `health` | Weaker by design than in 0.4, since an arc may heal during the command. Its hole is closed: some arc must be at risk throughout, and be called so |
| `TestAClientRecallsNoWriteThatItCannotWithdraw` | Stricter. It expected PC19's wrong answer. `TestAClientAwaitsAWriteThatItCannotWithdraw` and `TestAClientRecallsNoWriteOfAnotherApp` have its cases |
| `TestAnArcWhoseLeapHasSettledKeepsRequestIDs` | **Was weaker.** It was reversed and marked R120, so it no longer showed that an id is kept while its attempt could be played again. `TestAnAttemptThatIsPlayedAgainWhileTimeStandsAppliesOnce` now does, and fails if the id is dropped (ran) |
| `TestCohortFinal` | Stricter. Its tales now judge `settles`, and the one that was excused must fail |
| `TestNoPlanLeavesASuperMajorityFree` | Stricter as `TestNoPlanLeavesAMajorityFree`: a plan needs 10 voters of 19, where it needed 7. Its rival is still one voter short of being fenced |
| `TestReadsWorkAgainSomeHoursAfterAnOutageThatFollowsTwoFalseLeaps` | Stricter as `TestReadsDoNotFillAnAppsRoomInAnOutageAfterTwoFalseLeaps`. It has the same leaps, and excuses no `full` |

## The checkers, since 3baa0ff9

| Files | Verdict |
|---|---|
| Lab: `anneal.go`, `sweep.go`, `linearizable.go` | As strict. The sweep only guesses an order, which a replay judges. A balance out of bounds now fails with no search |
| Lab: `blame.go`, `refusals.go`, `serves.go` | Stricter, for early bars, late refusals, single keys and starved apps |
| Lab: `expiry.go`, `full.go`, `watches.go` | New checks |
| Lab: `settle.go`, `dispute.go` | Weaker by design around a recorded pause, which rightly ends a term. The excuse is bounded at 10 s. Stricter about recoveries |
| Lab: `check.go`, `lulls.go`, `promise.go`, `timeline.go` | As strict. `settles` demands all that `cohort_final` did |
| ringstress: `check.go`, `doctor.go` | Stricter, for `full` and "too old". The one check that may fail, `catches_up_unaided`, was only a line in the log |
| ringstress: `checkrounds.go`, `council.go`, `rivals.go` | `health` is above. Recoveries are weaker by design, since they need a majority (R531) |
| ringstress: `tangle.go`, `upgrades.go`, `promises.go` | As strict. Apps before rules 6 are owed no service, but ran in no span that was judged. One such span is new. Revoked peers are owed no seat |
| ringstress: `anchors.go`, `harsh.go`, `homes.go`, `withdrawals.go` | As [the review of trials](changed-checks.md) found |
| ringstress: `missteps.go`, `stewards.go`, `club.go` and the build tags | As strict |
| ringstress: `run.sh` | Stricter for this release: `rolling` and `midway` begin on the real 0.4. They no longer run today's code as the older side of an upgrade |

## The arguments

**R640's falls for a request that goes straight to a gateway.** The original is on a connection that has been silent since before the refusal, and the retry is not.
A prototype that dates a write from that silence passed a new marked test 10 times of 10, which fails 5 of 5 without it (ran). [The bug's file](../bugs/R640-resend-told-full.md) has the rest.
It holds behind a proxy that keeps a request and dials later. For a new client whose clocks stop, a sound rule was built, and was dropped for its cost in serving. That is no impossibility.

**PC9's file claims no impossibility, and none holds.** Its rule against a liar was built and worked, but was not checked in full. Its reason for giving up on steps of over 5 minutes excludes only an allowance with no bound.
With a bound of 2 hours in `slew.read`, the marked test of clocks passes, and so do the other tests of `node` with "Clock" or "Leap" in their names (ran). A step of 48 hours still fails (ran).
That is no fix yet: after a leap of up to 2 hours the arc's time would stay ahead for up to 32, and what that does to expiry was not checked.

## From d71786be to 0b510230

No test lost an assertion, and ringstress did not change.

| Change | Verdict |
|---|---|
| The planted "a jump in time ages a call" | As strict. The same removal is caught by `TestAResendByANewClientAppliesOnceIfBothClocksStop` (ran), whose client has no earlier result for `noteStart` to use. The test that it named is unchanged, but no entry now shows that a client which has heard its arc needs the rule |
| The planted "earlier results date a call" | Stricter. It is new, removes the only call of `noteStart`, and is caught (ran) |
| FO2's marked test | It fails at its last read, and the voter says that it has no room, with 12 MB stored for an arc of 3 MB (ran). That fits the bug. It shares its set-up and its last check with FQ2's, and no case shows that the voter catches up without a stage. So the stage is the cause by reading only |
| FO3's marked test | It fails at its only assertion: the rules have not risen after 2 minutes (ran). That fits the bug. It has no case with live standbys, so anything else that held the rules back would look the same. That it passes if the rules go by the voters alone was not checked again |
| Marked tests of FP3, FP4, FP5, FR1, FR2 and CL21 | New, and each asserts what its bug breaks. They were not run, so where they fail was not seen |
| `TestSurvivorsWithOldDisksMayRestartWhileTheStewardsSign`, and TypeScript's `uses.ts` | Stricter. One is new, and the other gains a wrong option |
