# Testing the later fixes to clients, members and restores

Commits 46cc3bdf, 7e5a1c56, eefa3e40 and 2a471a5f were read, with LK4's e1c789b6. They were tried at c58fe9c1 on real processes, mostly with 4 voters and one or four arcs, by the command line, HTTP and Node. All the finds were run again at e9f02c35.

## Finds

| Id | What | Since | Repeats |
|---|---|---|---|
| FF1 | Where a lost file sealed a member's entry, `member remove` says ok, but she reads, writes and pays until that file is revoked. A restore also undoes the removal. **e9f02c35 mends this,** by refusing | eefa3e40 | 2 of 2 |
| FF2 | After such a member's reset, restoring an older backup lists her with rights that her pass is denied | eefa3e40, from reading | 2 of 2 |
| FF3 | A member's resend of a payment whose id the owner drew pays twice | PC12's other half | 4 of 4 |
| FF4 | If an account was opened after the export, a restore falsely reports lowered rights, and a plain import of that file is refused | eefa3e40 | 4 of 4 |
| FF5 | After a cut of 8 s at a client's start, `list` and `changes` in an arc that it does not remember hang until their timeout of 40 s. `get` takes up to 20 s | 46cc3bdf | 3 of 3 |

Each has a script, and passes with its trigger left out. FF1, FF4 and FF5 do not show with 59bb93fa's program. None lost confirmed data.

## What held

| Trial | Result |
|---|---|
| LK4: 2,400 transactions of 512 small ops, 600 at once; 4 MiB written and read, with names of 1 KiB; 512 checks; answers of 60,000 empty items | All served. Results over 4 MiB were `too_large` |
| A member's 33,713 reads of six keys in two or four arcs, of which one held a token that moved 1,518 times. Other keys were deleted, and up to 3 of 8 peers paused | Each had one token, and none was stale. 18 more were `unavailable` |
| Meanwhile, 1,179 whole gets of 3,000 items beside 9,771 trims; and 1,064 payments, 16 from an idle client | Each list was whole and current. The balances matched the record |
| Deleting groups in full apps and budgets, also with the overdraft used up | All served, and rightly counted. They leave half as much overhead again as before |
| In Node: 18 transactions of 4 MiB, and 220 watches ended at odd moments | All right. Of 600 reads of 512 ops at once, 447 were `unavailable`; the cause was not traced |
| `verify --currency`; a member's id resent by the owner, and after a reset; a revoked card with remembered cohorts; 200 writes at once to 128 groups each in a members' app | All right |

## Changed tests

| Test | Verdict |
|---|---|
| `TestARememberedCohortServesThoughEverySeedHasGone`, now `…OnlyOnceASeedHasAnswered` | Reversed, by design (R980). It recovers by a new request, and so misses FF5 |
| The fake in `delete_group_test.go` | As strict. It ignores the new gets |
| `TestAFailureIsNoOutcomeWhileAnotherArcIsOut` | Stricter. Its long outage moved to a new test. The resend after a short timeout is no longer tried |
| `TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce`, `TestATransactionAcrossArcsThatIsResentAfterARekeyAndTheUpgradeAppliesOnce` | **Weaker, by design (R83).** Under rules 3 and 4 they want `outcome_unknown`, not the first outcome. They still want it applied once |
| `TestOneArcsDoubtAboutTheSecretOutlastsALaterMismatch` | **Weaker.** It no longer reaches the later mismatch that it is named for |
| `TestTheWaitForSlowClientsPassesWithThem` | As strict. Its set-up spares the probe |
| `TestAWrongClockCostsOneAttempt` | The same assertions, but no longer of a rested client |
| `TestMembersFromTheCommandLineSurviveExportAndImport`, TypeScript's `uses.ts` | Stricter |
| `exportLedger` in `pins_test.go` | As strict. It was split |

## Not reached

Phones, and pages in a browser (CL5), which were only read; wrong clocks (PC8, PC14, PC15); damaged notes (CL7); J16, TX9 and PC1; BK1, BK2, KN7, KN9, KN10 and OP2; 19 voters, and killed peers. LK4 was not tried on a peer with little memory, nor on catching up. J14's read was not tried beside a stuck intent, since the trial left none.

## Leads

- After ME13's reset, the old account's grant stays unreadable. Every export warns of it and points to `member list`, which shows nothing, and `--replace` needs `--unreadable`.
- An account that a restore has shelved cannot be closed, and a later restore brings it back with its credit. Seen once.
- A limited device's write outside its groups still times out in a members' app, and is not `denied`.
- From reading: a watch counts an outage's failures with those of an edited list. So one edit after an outage could end the watch of a list over 4 MiB. One trial did not show it.
