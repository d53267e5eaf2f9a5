# Testing the fixes to an arc's rules and to the gateways

The fixes between 3baa0ff9 (version 0.4) and 5befae4c were read, and then tried on unchanged programs: 4 to 9 peers, in cohorts of 4, on a busy machine.

## Finds

All four are new with the fixes. Each is right on 0.4, and with its trigger left out.

| Id | What happens | Promise | From the fix of | Shown |
|---|---|---|---|---|
| FB1 | A refused transaction locks adds that were never checked, and their sum wraps. Other transfers then commit by half | P4, P51 | TX5 | 3 of 3 |
| FB1, second script | So a member on a gateway of 0.4 makes money: the only balances were -10 and 240. A new gateway missed the window in 25 rounds | P95, P96 | TX5 | 3 of 3 |
| FB2 | With no room for requests, a `SET` of one byte over a 300 kB list is `FULL` | P66 | GW6 | 2 of 2 |
| FB3 | `redis-cli --pipe` of 30,000 `SET`s gets over 20,000 `UNAVAILABLE` from a sound ring. The manual and changelog state this cost | P136, made weaker | KN2 | 3 of 3 |
| FB4 | After all clocks step back 40 s, an import brings an expired key back | P80 | PC11 | 2 of 2 |

## What held

| Trial | Count | Result |
|---|---|---|
| Five peers of 0.4 upgraded one at a time, then three kills, under old and new gateways of an app and four members | 9,189 writes, each resent later by the other version; 544 Redis sequences | Rules rose to 7. Every resend got the first status. Balances and a list's length matched the record. No peer warned |
| Shared drafts on hot keys, by two gateways, through 8 pauses and kills | 33,120 commands | No write was lost, doubled or out of order, and no refused one applied. The slowest reply took 2.46 s |
| `SET` and `MSET` racing a key that becomes a collection | 197 collections | None was erased |
| Random pipelines, `MULTI`s and scripts on keys that include emptied lists, against Redis 7.0.15 | 4,759 | No difference |
| Lua's corners, written by hand, against the same | 93 scripts | 85 the same, 8 refused, none wrong |
| Reads of each kind of key just after a 0.4 client's unsuited transaction | 30 | Unchanged, with no wait |

## Changed tests

| Test | Verdict |
|---|---|
| `TestAnImportCannotBringAKeyBackUnderSlowClocks` | **Weaker.** The fast clock goes back 5 s, not 6 minutes. The dropped case is FB4 |
| `TestAClosingArcCanBeRecovered` | As strict: it still wants the newest rules |
| The fixtures of rules 6 | Renamed and saved again; no assertion changed. Their origin was not checked |
| `TestAnArcWhoseLeapHasSettledForgetsRequestIDs` | Stricter in what it wants, and marked as failing for R120 |
| `TestTransactionsNeedEveryRule` | Stricter: four removals follow moved code, and others are added |
| `TestScriptsComputeWhatRedisDoes` | Stricter: a refusal became a comparison |
| `TestScriptsMatchRedis` | One comparison is given up on purpose: `pcall` of an unknown command now differs from Redis. Another test covers the refusal |
| `TestAnExecAfterAFailedWatchDoesNotRunUnguarded` | As strict, for a changed promise |
| `TestAKeyThatIsWatchedAgainCountsOnce` | Stricter: its null can no longer come from the failed `WATCH` |
| `TestTheReadmeNamesEveryOpenLoss` | Stricter |
| The layers of imports | `lua` is added, and nothing else |
| The trials `rolling` and `midway` | Stricter: they begin on the real 0.4 |

## Not reached

Self-repair after voters disagree, and the screen on rules 6, were only read. So were the limits on a `Submit`, members' shared floors, the dating of blocks by voters' clocks and a gateway's stop.
Nothing was run with 19 voters, slow lines, splits during an upgrade, or stock Redis libraries.

## Leads

- A transaction with an unsuited op, sent in a cut's first seconds, now keeps its sound keys locked: a read waited 25 s and failed, where 0.4 answers at once. That is within P63, but its own arc's no could end it.
- Such an intent also reserves room for ops that were never checked against a quota, which may make others' writes `full`.
- `rerun` passes over a failed op in silence, so any other fault in the locks would halve a transaction too.
- An upgraded arc lists old expiries only as it makes blocks, 8,192 in each. An idle one with many may show PC4 for a while.
- A shared draft ends at its oldest waiter's deadline, so a new command may get only 0.5 s.
- `FLUSHDB` has no bound of 2.5 s. If a library resends it, the first may go on deleting after the second is answered.
- Scripts with a `#!lua` line or the implicit `arg` are refused, and the manual's table lists neither.
