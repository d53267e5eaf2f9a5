# Testing rules 7 and the gateways before their release

The fixes from 5befae4c to 5d93ac9e were read. Unchanged programs from 7e5a1c56 to fd275bf6 were run, with 4 to 12 peers in cohorts of 4, on a busy machine.
No money was made or lost, no transaction was halved, and no confirmed write was lost. None of the finds needs a change of rules.

## Finds

Each passes with its trigger left out. The causes come from reading, and no fix was tried.

| Id | What happens | Promise | From the fix of | Shown |
|---|---|---|---|---|
| FE1 | If 0.4 left several arcs of the same voters stuck, some are still out 150 s after the upgrade. A second restart mends them, but the manual points only to a recovery with loss | the manual's two minutes | LK1 | 3 of 4 |
| FE2 | While the payee's arc has no room for requests, a payment past its credit limit is `outcome_unknown` on every resend. 0.4 says `check_failed` | P96, P65 | PC5 | 3 of 3 |
| FE3 | When 120 connections run a script of 25 ms on one key, the shared draft outlasts its deadline, and most get `UNAVAILABLE`. 0.4 serves them all | P68, P133 | V26, KN2 | 3 of 3 |

## What held

| Trial | Count | Result |
|---|---|---|
| The record's checker, on Go, HTTP and Redis, at 7e5a1c56 | 87,675 calls; 12 episodes of faults | Sound. It caught 72 of 72 planted faults |
| The same over UDP, at fd275bf6 | 20,008 calls; 11 episodes | Sound |
| Ten members on five fronts, through splits and wrong clocks, at fd275bf6 | 14,340 calls; 16 faults; 88 removals | Sound, and the balances sum to 0 |
| Transfers and payments among unsuited ops and huge amounts, by old and new gateways, while 0.4 is upgraded (`feload.py`, twice) | 13,881 requests, each resent; 774 audits; 26 faults | Balances match the record, and so do the owner's histories. No request had two outcomes, but 13 got none: FE2 |
| Scripts that share drafts in those runs, beside failing and oversized ones | 25,688 | Each confirmed one applied once, and no refused one did |
| Self-repair of one arc that 0.4 left stuck | 3 rings | It served within 5 s, with its saved keys |
| The screen on rules 6, with one voter of 0.4 | 2 rings; puts in one arc and two, and a resolution | Refused, and served after the upgrade. A coordinator of 0.4 still gave up its own copy; no new voter did, and another app waited at most 0.5 s |
| FB4's script | 2 | The bug at 7e5a1c56, and right after 5d93ac9e |

The checker first flagged 10 histories, because its model still let `SET` erase a collection (GW6). With that mended (`fe-checker-model.patch`), the same record passes.

## Changed tests

| Test | Verdict |
|---|---|
| `TestAnImportCannotBringAKeyBackUnderSlowClocks` | Stricter than at 5befae4c: the 6 minutes are back, under both rules, and the narrow case stays under a new name. Still weaker than in 0.4, since it covers only marked dates, which 0.4's import does not send |
| `TestTransactionsNeedEveryRule` | Stricter: one removal follows moved code, and three are added |
| The helper for random traffic | As strict: its default is unchanged |
| `TestAFailureIsNoOutcomeWhileAnotherArcIsOut` | Stricter: the arc must be told unaided, and the long outage moved to a test of its own |
| `TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce`, and its twin across arcs | **Weaker,** on purpose: memos of rules 3 and 4 give `outcome_unknown`. Applying once is still asserted |
| `TestOneArcsDoubtAboutTheSecretOutlastsALaterMismatch` | **Weaker:** it no longer reaches the later mismatch of its name |

The other changes to the tests of the rules and the gateways only add tests.

## Not reached

19 voters, liars, power cuts, slow lines, and a split while the rules rise. Most of the Lua evaluator was read, with no find, but it was not compared with Redis again. The fixes of J28 and FB2 were only read.

## Leads

- In two runs of FE1, a differing voter with its scrub unused began none in 150 s. So one stuck arc alone may sometimes stay out too.
- If the screen refuses one arc's part, the other arc's intent waits until the upgrade. By the code it holds that arc's horizon back, so other apps' requests across arcs may not be forgotten meanwhile.
- The screen refuses a whole entry. If resolutions are packed together, one reserved group may delay the others.
- An owner's transfer was told `full` after another arc had stored its failed check. By the code, a resend then gets `check_failed` even once room and money are there, though P54 says that `full` is not remembered. 0.4 also told some `full`.
- A withdrawal by a member past its budget raises its shared floor. With a fast clock, that may bar even its deletes for a while.
- `rerun` still passes over a failed op in silence.
