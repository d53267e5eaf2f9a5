# Testing the fixes to outcomes, joins, backups and sealing

Commits 544c014b, 20a95326, 3adbcfd6, fadff439 and c7244909 were read. They were then tried at 20a95326 on real processes, with 4 voters and one or four arcs, by the command line and HTTP. e201b176 landed meanwhile. Its backup code was read and briefly tried at 59bb93fa, where all the finds were run again.

## Finds

| Id | What | Since | Repeats |
|---|---|---|---|
| FA1 | After a reset, the resend of a saved `[pay, put]` is `invalid` and told to take a new id, which pays twice | 3baa0ff9 or earlier | 4 of 4 |
| FA2 | `import --replace` refuses an app's own backup as `full`, with 3.6 MB of keys under a 5 MB quota | c7244909 | 3 of 3 |
| FA3 | An export after a killed restore passes the check of the sum. Restoring it turned a balance of 10 into -670. **e201b176 mends this,** but with `--edited` the member still gets the difference, though the warning says that the suspense account does (seen once) | c7244909 | 2 of 2 |
| FA4 | After a rekey, with nothing revoked, an import that "wrote 0 keys" shuts every member out | fadff439 | 3 of 3 |
| FA5 | A member's `[pay, put]` with its own id and no right to the group can time out as `outcome_unknown`, as does its retry | 20a95326 | 4 of 4 |

Each has a script, and passes with its trigger left out. FA2 to FA5 do not show with 3baa0ff9's program; their commits are named from reading.

## What held

| Trial | Result |
|---|---|
| 2,961 transactions on three keys each, by a gateway and by old and new commands that shared one memory. 241 senders were killed, and 3 of 8 peers paused every 6 s | None was lost or applied twice, no `unavailable` one applied, and each read after a failure was final |
| 30 pairs of overlapping restores of 70 accounts, beside 2,544 payments. In 7, one was killed | The sum was 0, each balance matched its history, and notes and limits were intact |
| 594 sorted pages of 300 keys, beside 3,014 renames | Each had 300 keys and the right sum |
| 80 joins, with up to two kills at random | All got their file, 20 by the kept id. A second taker always got `not_found` |
| 176 resends of 11 kinds, some after accounts were closed or rights changed, and some between old and new clients | Only FA1 was wrong. The rest had the first outcome, or `outcome_unknown` |
| 294 members' transactions that must fail, on old and new peers | No money moved. Four met FA5 |
| Exports, passes and app files of 3baa0ff9 in the new program; new exports and invitations in the old; writes, resends and a restore after a rekey and revocation | All worked |
| At 59bb93fa: 3 killed imports of 40,000 items, an overwrite of 12,000 lists, and an import beside 15,000 expiring keys | All finished |

## Changed tests

| Test | Verdict |
|---|---|
| `TestTheNextRunsReadShowsWhatBecameOfAWriteOfUnknownOutcome` | As strict. Its set-up moved to a function |
| `TestAWriteWhoseResendWasToldFullDoesNotApply` | Stricter. It keeps the old case, and adds a call that is still running |
| `TestMembersFromTheCommandLineSurviveExportAndImport` | Stricter about the closed account. But it now sets bo's credit limit itself before the old checks, so those no longer show that a restore brings that back |
| `TestAFailureIsReportedInTimeThoughAnotherArcIsOut`, now `TestAFailureIsNoOutcomeWhileAnotherArcIsOut` | **Weaker on time, by design (PC5).** It wanted `check_failed` within 2 s, and now `outcome_unknown` within 6 s. The returning arc had to learn of the failure unaided, and now does so after a resend |
| `TestASilentArcThatWasUpgradedLongAgoLeavesAFailedCheckCertain`, now `TestAnArcThatWasUpgradedLongAgo…OnceItAnswers` | **Weaker, by the same design.** The failure is certain only once the arc is back |
| TypeScript's `uses.ts` and `tabs.test.ts`, `rekeyed_members_test.go`, `quota_test.go` | Additions only |
| `TestAnExportThatIsCutAnywhereReplacesNothing` | Stricter: a plain import must refuse every cut but the empty file |
| `TestAnImportMakesKeysWhereNoMarkHolds`, now `TestAnImportMakesNoKeyWithoutAMark` | Reversed, by design (KN4). Stricter on safety, and no longer wants an import to finish where marks fail |
| `TestARerunCarriesOnWhenALateWriteLandsInIt`, `TestSmallKeysThatFillAQuotaAreRestoredUnderIt`, `TestOnlyItsLinkOpensAnInvitation` | As strict. Inputs gained a newline, or a call lost an argument |

## Not reached

TypeScript, pages and phones; power cuts and slow disks under the notes; resumed exports (BK1) and unreadable notes (BK2); whether old secrets or devices can still open anything (BK3, ME6), which was only read; wrong clocks; 19 voters. Nor were the fixes of KN7, KN9, KN10, OP2 and PC8 tried.

## Leads

- A long list that 3baa0ff9 half imported is no longer resumed, since its mark changed (3 of 3). The import exits 4 and asks for `--overwrite`. The changelog does not say so.
- Restore an older backup by mistake, and then the newest. Accounts at 0 that nobody closed stay gone, with their histories, and the import exits 0. 3baa0ff9 restored them. Seen once. The manual allows it for accounts, but says nothing of histories.
- In an app with members, a limited device's write outside its groups times out as `unavailable`, and is not `denied`. Seen on two rings, and with 3baa0ff9's client too.
- The resend of a payment with a note from a closed account says "the transaction committed", but has the code `outcome_unknown`, which invites endless retries.
- From reading: Go's `Join` drops its kept id before the caller can save the file, so a crash just then still loses the pass.
- From reading: a note's sync that hangs holds up all of that client's writes.
