# Collections, tails and caps

In `ledger-histories` each payment appends to two accounts' lists, and at c23e584 half of its writes got no answer. Two pending appends conflict, and only one arc can go last.
A trial that let appends share their lock answered all of them, and broke `linearizable`. So the fix had to be a new kind of key, with [rules of its own](../docs/apps/collections.md).

## Where an entry lies

| Option | Outcome |
|---|---|
| The id that its vote reserved | A late commit lands behind a cursor or a trim. It is now a planted bug |
| The same, with every page ending before the oldest pending insert | Not built. One silent arc would hide all later entries |
| **The id of the block that applies it** | No cursor passes it, and the storage is a list's. An insert across arcs cannot be told its id, and no get can foresee it |

A trim names an id that has been given out, so it commutes with pending inserts and shares their lock. A cap could drop entries that nobody had the chance to read, so collections refuse it.

## What a read waits for

| Option | Outcome |
|---|---|
| Nothing | It misses the payment that its user has just made: 54 of 396 reads, as a planted bug |
| A moment with no insert pending | It must hold payments back to get one. Reads of several keys do this |
| **The inserts that were pending at its first look** | A second query if there were any. Payments do not notice: see the table below |

I first let a page in the middle skip that wait, since late entries arrive at the end. `ledger-statements` broke `complete_collections` in 90 of 19,438 reads, whose versions lagged.
The small scenarios had no reader so far behind. The exception is gone, and is a planted bug too.

## Payments

Simulated, with 320 peers and seed 1, in the storm. Waits are p50 / p99 in ms. Every write was answered.

| Build | No histories | `ledger-collections` |
|---|---|---|
| Collections alone | 448 / 1,080 | 539 / 2,390 |
| With the choice of uplinks, and helpers that pass proposals on | 389 / 895 | 402 / 937; with histories read and trimmed, 400 / 925 |
| And any two busy accounts asked at once | | 354 / 722 |

I had guessed that the entries' bytes made the tail. After the second row they did not: 233 of the 248 payments over 850 ms were between two of the 16 busiest accounts.
While the busier arc goes last, the other keeps an intent for four round trips. Its reads wait, and hold the next payments back.

Asking both at once puts intents on the busiest key, which another arc's outage can then freeze. So it is done only if the other key has an eighth of the load, and the ops share their locks. No other factor was tried.
With that, `hot-short`'s transfers went from 584 / 735 to 586 / 722. On 160 peers the big app's writes went from 609 / 1,280 to 596 / 1,030, and its reads got worse, from 217 / 912 to 251 / 978. `home-bigapp` was not run.

The goal was a p99 of 850 with 99.9% answered, on new seeds. One write in these six runs got no answer.

| Seed | `ledger-collections` | `ledger-collections-liars` |
|---|---|---|
| 931 | 341 / 700 | 384 / 1,390 |
| 932 | 367 / 830 | 361 / 835 |
| 933 | 360 / 721 | 384 / 857 |

**Under liars it is missed on two seeds.** The floor is about 550, the 5.5 round trips of a payment to the busiest account. Seed 931 stayed near 700 until the wave of `relay`, `pack`, `hollow` and `invent`, and then had waits of 4 s. Which lie does that is not known.

Both runs of seed 932 first broke `strictly_serializable`, because the checker's joint search ran a list's model on collections. Their records held once that was mended. No other promise broke.
That check judged only 67% to 76% of these runs' transactions, since it gives up on the busiest accounts. Asking at once lowers it: from 89% to 83% on seed 1.
## Tails and caps

A scan can run backward (`kv.Range.Backward`). Redis reads a list from the nearer end, and fetches a tail in the request that finds the key's type.
`go test ./cmd/ringcohort -run NONE -bench Items -benchtime 300x` gave these medians in ms, with four peers in one process on a busy EPYC. Pairs are for ten items and a million.

| | Get of a value | Last 20 | Insert | Capped append |
|---|---|---|---|---|
| Go | 0.66 | 0.67, 0.80 | 4.4, 3.8 | 3.7, 4.3 |
| `mobile` | 0.66 | 0.65, 0.71 | 4.9, 4.2 | |
| HTTP | 0.91 | 0.99, 0.94 | 5.4, 5.0 | |
| Command, without starting a process | 7.7 | 8.4, 6.9 | 11.2, 12.7 | |
| Redis, on a list, with a new connection | 1.1 | 1.5, 1.3 | | 4.7, 5.8 |

A capped append first hid what it dropped, as a trim does. Each then caused a sweep, and took 17 ms on the long list. It now deletes up to four items itself.
