# Testers on real peers

The testers were models that wrote none of the code, and these verdicts are model-labelled. A find had to repeat on unchanged programs, with a control that passed. Each bug's own entry says who found it.

## At 0e599bb

| Part | Run without a find | Finds |
|---|---|---|
| The core | 135,111 calls through 1,084 faults; 70,000 transactions against a model of its own | R354, R356, R380 |
| Clients and connectors | 2,937 Go histories and 850 Redis ones, through 244 rounds of kills and pauses. No cuts, and `mobile` was only read | R312, R313, R332, R334, R352 to R354, R357, R358 |
| The operator's tools | 52,000 writes and 339 exports through upgrades, rekeys, recoveries and departures | R311, R312, R342, R350, R351 |

Their suspicions gave R370 to R374, R381 and R382.

## Of the fixes

| Fixes | On real peers | Finds |
|---|---|---|
| R201, R311 to R313, R175, R222, R223, R352 to R354, R356 | all. R67 and R310 by tests only | R352's fix hid counters; R359 |
| R350, R351, R32, R300 | all, R300 in part. R84 and R250 were only read | R390 and R391, both from R32's fix; R351 with stale outsiders |
| R217, R331 to R334 | all. R150 to R152 and R330 were only read | R400, so R331's fix was undone |
| R203, R204, R233, R320, R321 | all, but not their gains. R323 was only read | R395, from R204's fix; R398; a larger cost for R203 |
| R174, R252, R264, R340 to R342 | all. R343 was only read | two more cases of R342 |
| R357 to R359, R370 to R373, and the repairs of R351 and R352 | all | R420, from R371's fix; more cases of R352, R359 and R372 |
| R355, R380 to R382, R398 | all | R398 with a backup of stopped peers |
| R390, R391, R400 | all | none |
| R420, and the repairs of R359 and R372 | all | three more cases of R372 |
| R395, and the repair of R342 | both, also through rolling upgrades | R342 with a hung disk |
| The repair of that | yes | R342 with a disk that hangs in an idle arc |

## At 54c3343

| Part | Run without a loss | Finds |
|---|---|---|
| The core | 90,197 calls through 951 faults, and 234 histories against a model. It used earlier checkers, wrote none, and ran no liars, overload or 19 voters | R491, R497, R499, R521 |
| Clients and connectors | 16,330 writes, 27,854 reads and 5,453 transfers through 189 faults, with a checker of its own | R492 to R496, R498, R521 |
| The operator's tools | 53,000 writes, 340 exports and 55 recoveries, with upgrades from both releases. No cuts | R492, R510 to R512, R520 |

| Fixes | On real peers | Finds |
|---|---|---|
| R352, R372 | both | two more cases of R352; R312 outlasts an upgrade |
| R398, R460 to R463 | R398, R460 and R461. R463's set-up did not show the old bug, and R462 was only read | none |
| R342, R352, R471, R480, R490 to R495, R497, R498 | all | R493's first advice was false; R473 |
| R510 to R512 | all | R514, R533, and R515, from R511's fix |
| R499, R520, R521 | all | R522; R521's first fix changed a resend's outcome |

## Changed tests

| Test | Verdict |
|---|---|
| R153's tests; ringstress's `silent` | Looser than needed, and tightened again |
| `serves` | It now excuses a key that is locked across a cut, which the old one took for a stall. Its first form excused too much, and was tightened |
| The tests of rent, of a leap and of the naive model | They allow R353's trace, of at most 306 bytes. Justified |
| R200's tests | They demand less service, since the old demand was R201 |
| Two tests of R264 | They assert a floor of four public voters, where it was f + 1, as the fix intends |
| `shop.watch` | It allows 0.5 s at a handoff, and checks the disk. The old form was wrong |
| K8's two tests; `rivalRecoveries`; `fill`; `TestALiarsDenialHoldsNobodyBackOnceTheOthersHaveAnswered` | They expect the new refusals, and the old ones expected the bugs |
| `settles`, `no_bouncing`, `TestAnOwnersSlipsLoseNothing`, `TestTheRecoveryThatServesIsAnchoredAgainAfterItsRivalWon` | Stricter |

## Suspicions about recovery and room

| Suspicion | Result |
|---|---|
| Restored homes may replace the remembered peers that R370 relies on | They did: [R460](bugs/R460-restored-homes-replace-remembered-peers.md) |
| R381 may return after clocks go back, since attempts that name an era are never closed | A read names no era. It did return, by another way: [R461](bugs/R461-outage-after-time-went-back.md) |
| A silent `AskDebt` does not make a search unsure | True: [R462](bugs/R462-silent-audit.md) |
| Six writers on a nearly full app got `unavailable` and never `full` | No bug was found. A search can outlast its timeout while they share the last room, and in simulation they end with `full`. R462's entry has the runs |
| A losing recovery that splits during its cut | It could go on serving: [R463](bugs/R463-rival-that-has-split.md) |

## Suspicions that nobody has followed

- A learner that is carried through two handoffs within a minute may go on asking the first epoch's voters for the past.
- At 20 Mbit/s down, under 12 Mbit/s of writes, a standby falls hundreds of blocks behind, in the second release too. Once a `leave` then shrank the cohort.
- Backups over 12 hours old; `mobile`.
- A restarted learner that had missed a handoff warned for 50 s that it reached no voter, while the arc served. An upgraded one once advised `recover`.
- A steward who remembers only restored peers is advised by `checkpoint` to re-anchor, though her former peers serve.
- A newcomer whose change of council was overruled could still `invite`. A steward who has drafted her own replacement can admit while it is complete but unpublished (R515).
- `recover` may halt the survivors and then seat nobody, if only a phone has the tip. A lagging standby that is an incoming voter counts before the halt, and not after. A draft that seats one voter widens what R350 left.
- SIGTERM probably waits while a hung disk blocks the loop. A barred voter that still runs may be left out of R342's poll.
- A resend with a shorter timeout may get `full` while its first attempt can still apply.
- `import --overwrite` may fail on a group near its limit of size. Past the quota, an import took 4 to 40 s to say `full`, where the second release took 1. A device of a few groups mends no hidden name by importing.
- On the second release's peers, Redis `DEL` of a busy list still times out.
- R514's last advice works, but a tester saw it take 101 drafts if the overtaken steward had also drafted a change of council. It does not warn that his own pending revocation is left out.
- With two whole test suites on one machine at once, `TestSpreadRunSurvivesTheKillingOfAHost` and, under the race detector, `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk` each failed once. They were later traced, as [R662](bugs/R662-the-lab-blames-a-stalled-client.md) and [R661](bugs/R661-refused-writes-on-a-busy-machine.md).
