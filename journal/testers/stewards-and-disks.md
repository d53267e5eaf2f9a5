# Testing the fixes to the stewards' commands and to disks

Unchanged programs ran as separate processes, each peer in its own network namespace, at af0fdcf2 and 46cc3bdf. No confirmed write was lost.
Four fixes are partial, and one brought a false alarm. Each find repeated, shows at 46cc3bdf, and passed its control.

## Finds

| Id | What happens | Cause | Runs |
|---|---|---|---|
| FC1 | KN11 remains. In a cut `revoke` exits 0, the threshold is raised on the other side, and one voter dies. After the heal the revoked key writes | f + 1 voters' word counts for an arc that does not commit, and the others need all f + 1 as witnesses | 3 of 3 |
| FC2 | Where most peers are phones, one absent public voter makes `revoke` and `publish` exit 75, though every running peer has the revocation. 3baa0ff9 exits 0 | only public voters are asked, f + 1 must answer, and only f + 1 seats are kept for them | 3 of 3 |
| FC3 | ST11 remains. `revoke` exits 0 while an arc's phones serve the key behind a cut | all of its public voters confirm, though that is one, and the cohort is taken to be in office without proof | 3 of 3 |
| FC4 | KN12 remains, rarely. A late `publish` leaves each of two arcs obeying another steward | the first arc is asked at signing, and not when the removal is handed on | 4 of 4 |
| FC5 | OP3 remains. One empty `20261206.log` in `data/` makes each restart destroy another of the owner's dated logs. Without `data.synced`, all are set aside | Pebble sees the empty one, and numbers its own logs from there. With no mark it sees all | 2 of 2 each |

## KN11

In the script's own cut, `revoke` now exits 75 and names the right arcs. After the heal those still obey the key, and `publish` says so.
Revoking again, as the command advises, shut the key out of all four arcs, whichever steward drafted (2 runs). So that case is now reported, and can be mended by hand.
FC1 is the same fault with no such report.

`TestARevocationSucceedsOnlyOnceEveryArcHasIt` is weaker than the script. It changes no council in its cut, and never tries a write with the revoked key.
Its arcs have one voter, which is stopped, so none can confirm in part or serve behind a cut.

## What held

| Run | Result |
|---|---|
| 8 arcs of 4 voters, half of the 16 peers on 3baa0ff9, 16 coordinators killed or paused | 17 of 17 revocations exited 0. Counters matched 6,549 confirmed transactions |
| 4 arcs of 7 voters, 14 of 24 peers phones, 10 such faults | 8 of 11 revocations exited 75 (FC2). Counters matched 6,657 transactions |
| Both of those | every arc refused each revoked key. 28 runs of `health` and 26 of `recover --all` exited 0, and no arc was recovered |
| One arc of 19 voters, 12 of them phones | `revoke`, `health` and `recover --all` were right with 6 phones paused. With one public voter paused, `revoke` failed until it was back |
| A steward's clock wrong by up to 8 hours either way, 7 settings | `health` was right |
| Puts of 1 MB on lines of 1.5 to 5 Mbit/s | 57 runs each of `health` and `recover --all` took no busy arc for out |
| OP8, with `health`, `apps` and `recover --all` in place of `invite` | none handed the revocation on |
| 9 changes of one peer between the releases, and 192 kills, many during a start and some of all 4 voters | counters and reads matched 12,599 transactions, and no peer warned of lost writes |
| 30 kills in a home's first starts, and `leave` from a used home | it started, and `leave` saw no stranger's files |

## Changed tests

| Test | Verdict |
|---|---|
| `TestTheStewardBringsBackAnArcThatLostItsSuperMajority` | stricter on recovery, since it no longer waits. It also lost its check that the arc refuses first |
| `TestOwnersFoundAndGovernARingWithPublicFilesAlone`, `TestAStewardsCommandReplacesOnlyItsOwnKindOfFile`, `TestCardsThatOnlyADepartingStewardKnowsAreNotLostInSilence` | as strict. Their new `--quota 0` shows a change for users: with several stewards, even a new app's plain `admit` is refused |
| `TestARecoveryThatALiarMakesFailCanBeFinished` | as strict: its set-up moved |
| `TestJunkInAnyRecordIsOnlyItsArcsFault` | as strict: one more argument |

The three commits on disks and links changed no earlier test.

## Not reached

Read, and not tried: LK3, LK4, R1162, DK1, DK2's restores, J3, KN17, M12, ST9, ST1, ST4, ST6, ST7, ST10, ST12, OP1, OP7, OP9, KN8 and KN18. No ring had over 8 arcs or 24 peers.

## Leads

- After a split, idle arcs of about 25,000 keys were still left out of `apps` after four runs of it and four of `health`. It exits 75, as documented, but nothing but blocks ends the count.
- A peer with `--monthly-traffic` that is put back on 3baa0ff9 does not start until `month.json` is deleted. ST9's page says so, and the page on upgrading should too.
- KN12's refusal advises recovering the first arc. When both sides did, with `--accept-loss`, both removals succeeded, and both recoveries still had coordinators a minute after the heal (1 run).
- A repeated revocation's draft names no key, so its second signer is not told what it is for.
- From reading only: ST6 changed how checkpoints merge, so peers of two releases might disagree on a chain in which 3baa0ff9 dropped a dismissal.
