# The tests and checks that were made weaker

A review of version 0.4 listed nineteen, as E26 to E44. This is what is true of each now. A marked test still fails, and its bug is a [known issue](../docs/known-issues.md).

| | What was weakened | Now |
|---|---|---|
| E26 | Twelve tests that demanded fixes | All are back. R536's passes, and so does one of R147's two. Those of R85, R100, R120, R153, R212, R301, R331, R374, R535 and R147's other came back marked |
| E27 | R536's test allowed `full` | R536 is fixed |
| E28 | A "Limit." took a failing test off the list | `TestTheKnownIssuesAreTheMarkedBugs` fails for any mark whose bug is not open |
| E29 | One app's rate in a flood | **Not fixed.** It wants 90% on 48 seeds, and is marked R1042 |
| E30 | Overload cases moved from 3 to 5 Mbit/s | **Not fixed.** Both have a case on 3, marked R1442 and R233 |
| E31 | Any recovery began an arc's minute again | Only that of an arc with no super-majority does |
| E32 | A seat without a vote passed as final | `cohort_final` is gone. **The system fails `settles` there**, which is [marked](bugs/E32-a-seat-without-a-vote.md) |
| E33 | Late refusals on a stalled machine were skipped | They leave any run undecided, which fails it |
| E34 | ringstress let any client be called too old | Only one whose release really is |
| E35 | A liar's denial held a holder back | The test is back, marked R301 |
| E36 | Upgrade trials ran `rejoin` | Each use breaks `catches_up_unaided`, which is expected for R301. Upgrades from 0.3 and 0.4 never run it. Those from 0.1 and 0.2 were not run again |
| E37 | Upgrades mixed builds of one release | They use 3baa0ff9. `stop` judges rebuilt apps at once |
| E38 | R176's replay ran on a changed load | Mended with [invented ids](invented-ids.md) |
| E39 | R220's test used a backup device | The read-only case is back, marked R220 |
| E40 | A coordinator no longer asks again as its load grows | **Not fixed,** and not tried again. Marked R1601 |
| E41 | Stall tests got room back, and 60 s | They get none, and 5 s. Only under the race detector, where the writes alone take longer, do they have 60 s |
| E42 | A full disk's retries got a control ring's time | Every try has 1.5 s, as at first |
| E43 | The steward's test waited after its kills | It recovers at once again |
| E44 | A test met no relay, and dials went uncounted | `TestOneHonestRelayIsEnoughForACopy` has three relays of four drop everything. The dials are bounded again |

CI runs the tests of E33, E41, E42 and E47 by themselves, on free cores. Each also passed once with a load of about 100 on 32 cores. E47's pauses in a full store's syncs were not shortened.

E50: `narrow` and `bursts` [passed](trials-of-the-fixes.md) on the seeds that had failed.

E49 was a fault of the searching liar's `copies`: two liars could lose their seats to the only two spare peers. It now has f + 1 spares, and the same judge. Seeds 1086 and 1828 failed before, and none from 1080 to 1839 does now.

## Tests that had never been seen to fail

Each fix was taken out with `go test -overlay`, or from a copy of its script.

| Bug | Taken out | Its test |
|---|---|---|
| KN13 | the majority | `TestARestoredStewardCannotRecoverAnArcTwice` fails: both sides confirm |
| KN13 | survivors' word of other drafts | `TestSurvivorsRememberARecoveryThatItsStewardHasForgotten` and `TestTheLastSignerLooksAgainForARivalsVoters` fail |
| KN13 | the voters shared with a rival | `TestNoLiarsThatARecoveryBearsCanMakeARivalServe` fails |
| J18, M11, PC18, OP15 | the fix | each fails |
| J19 | the rest after an answer | fails |
| J19 | the call that takes a turn | **passed.** `TestAnOldClientWaitsForItsTurn` is new, and fails |

## Upgrades on real processes

In `rolling` and `midway`, clients and gateways of 3baa0ff9 used members, ttls, collections and capped lists from start to end. Every check held in all three trials.

| Trial | Seed | Calls | Faults |
|---|---|---|---|
| `midway` | 81011 | 8,340 | 58 |
| `rolling -peers 23 -arc-peers 11`, since 32 peers did not fit the disk | 81012 | 11,303 | 208 |
| `stop` | 81013 | 18,332 | 61 |

## Three new seeds in the simulator

The seeds were 81001 to 81003. These runs and the trials above used 52c64d7e. The records were judged again by [the stricter checks](bugs/J54-faults-that-the-checkers-passed.md), but for watches' last waits, which they lack.

| Scenario | Peers | Result |
|---|---|---|
| `partition`, `thrash` | 100 | every promise held |
| `refill-short --load 0.1` | 320 | every promise held |
| `target --load 0.1` | 320 | **`settles` broke on 81003:** a voter had no copy 89 s after the loss. `seated_copies` was undecided on all three, since 2 to 6 copies outlasted their lull. The rest held |
