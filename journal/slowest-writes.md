# The slowest writes, by cause

The goal for the storm's writes is a p99 of 700 ms, so at most 1% may take longer. In [the best run of 10,240 real peers](target-at-full-size.md), 2.7% did. **Four fifths of those were transfers.** The goal is still missed.

## Causes

`go run ./experiments/tail RUN/record.gob.gz` puts each slow write down to the phase that is furthest over its kind's median. These are writes over 700 ms, in % of all that were answered.

| Cause | Run 1 | Run 3 | Run 5 | Simulated `target-storm`, 1,280 peers |
|---|--:|--:|--:|--:|
| Finding the arc: first contacts | 0.85 | 0.32 | 0.37 | 0.58 |
| Finding the arc: a running client's sign of life | 0.12 | 0.25 | 0.27 | 0.01 |
| One arc votes after the other, or a lock | 0.10 | 0.68 | 0.96 | 0.69 |
| A page's way there and back | 0.70 | 0.36 | 0.44 | 0.55 |
| Others' way: losses, a dead coordinator, a wait at the gate | 0.32 | 0.31 | 0.77 | 0.08 |
| A wrong or silent voter, or an earlier attempt | 0.33 | 0.15 | 0.29 | 0.06 |
| The queue | 0.54 | 0.38 | 0.48 | 0.25 |
| The rounds, and a client that was late | 0.52 | 0.21 | 0.47 | 0.09 |
| All | 3.5 | 2.7 | 4.1 | 2.3 |

A `cas` makes no earlier read in the lab. Run 1's pages paid [a round trip too many](bugs/NE1-the-labs-pages-took-a-round-trip-more.md).

**Real hosts flatter pages.** All are 80 ms apart, so no device has a mobile link: nine pages in ten found their arc in 190 ms. In the simulator a third of them take 270, and those set its p99.

No one cause is worth much. These are run 3's own waits, with one part taken out of each:

| Without | p99, ms |
|---|--:|
| As it ran | 819 |
| A running client's sign of life | 792 |
| The entry's fetch for a first transfer | 793 |
| Lookups that took longer than one fetch | 795 |
| Relays that failed | 815 |
| A round trip of the votes in a row; all of the first vote | 804; 776 |
| Transfers' waits behind reads; at the gate | 803; 797 |
| The first five, with only that round trip | 720 |
| Those, and the last row's | 675 |

## What was built

`ringlab sim experiments/tail/writes.json --seed 9103`, one run each. Devices send 15% of its writes.

| Each row adds to the last | p99, ms | Over 700 ms, %: pages' puts; their transfers | Median transfer: phone; page |
|---|--:|---|---|
| Before | 804 | 0.86; 0.87 | 515; 659 |
| Each arc of a first transfer has three entries of its own, dialled in turns | 789 | 0.87; 0.90 | 462; 673 |
| A page's write goes through all of its entries | 772 | 0.80; 0.83 | 461; 669 |
| A page dials only two entries for each arc, and a relayed reply takes the door that opens | 764 | 0.33; 0.73 | 469; 638 |

- **Own entries.** Both arcs used to share the first one's entries, which seldom had a recent certificate of the second. [An earlier try](entries-in-files.md#transfers) dialled one arc's and then the other's, so a browser held the second arc back.
  Six dials made pages slower, since the coordinators' dials were then held back too. With two for each arc, 1.6% of pages' transfers wait over 600 ms for a third, against 0.1%.
- **Every relay.** On real processes (`ringlab run experiments/tail/pages.json --seed 9105`), pages' puts that had to wait for the coordinator's door fell from 3.0% to 0.8%. Their p99 stayed at 700 ms. A small write is sent up to three times.
- **The reply takes the door.** This saves up to 40 ms, and only if the door opens just after the receipt has left. That is so at round trips of about 110 to 150 ms, which include the target's mobile links. At 160 ms and more it gained nothing.
- **A silent coordinator** is [no longer waited for](bugs/SW1-a-silent-coordinator-was-waited-for.md).
- **Fewer questions for addresses.** A client asked each arc that it used, once a minute. Among 1,024 arcs that is a question for about every third request, by arithmetic. It now asks eight arcs a minute at most. The gain was not timed.

With those, and no sign of life for a client at work, the ordinary traffic of run 3 (`ringlab sim experiments/tail/apps.json --seed 9102`) went from 750 ms to 705, and its first contacts from 914 to 841.

## Against the goals

The storm's p99 in ms, one run each. The builds are from 42a3594c to df392712, and have other changes of the same day. Only the last seed of `target-storm` ran on df392712.

| `ringlab sim` | Seeds | All writes | First contacts | Goals |
|---|---|---|---|---|
| `scenarios/target-storm.json --peers 1280`, before and after | 9101 | 769; 756 | 994; 953 | |
| The same, on new seeds | 9121 to 9123 | 747; 786; **801** | 972; 1,070; 1,010 | 700 |
| `scenarios/large/target-arcs.json --load 0.1` | 9110, 9111 | 823; 815 | 1,110; 1,080 | 650; 900 |
| `experiments/first-contacts/liars.json --load 0.25`, which has 256 arcs | 9131 to 9133 | 731; **809**; 720 | 982; 989; 928 | 800 |

**Those goals are missed,** and the first three rows are no better than [earlier seeds were](entries.md#against-the-goals). `target-storm`'s seeds differ by more than these changes gain.
Every write was answered, but on seeds 9110 and 9132. There an arc was left with four of its seven voters.

| `go run ./experiments/tail/trips -seed N`: median round trips of a write among 4,096 arcs | 9111 | 9112 | 9113 | Goal, with one for dating |
|---|--:|--:|--:|--:|
| A phone with only its file | 5.0 | 5.0 | 5.0 | 5 |
| One that ran before | 4.0 | 4.0 | 4.0 | 4 |
| A page | 6.5 | 6.5 | 5.9 | 6 |

A later run of 10,240 real peers had these changes, and **was slower than run 3:** 1,010 ms, and 1,231 for first contacts. Its median host lost 8.6% of its CPU, against 4.8.
Of its writes 3.3% took over 700 ms. Finding the arc fell from 0.57 of those to 0.25, but the queue rose from 0.38 to 0.70, and votes in a row from 0.68 to 0.87. Its clients took 3.0 ms a request.

On 16 real peers 200 ms apart, the median first read took 4.2, 4.1 and 3.5 round trips (`ringstress`'s `trips`), the first of them before these changes. The simulator gives 3.0. That was not traced.

## What was not kept

| Try | Result |
|---|---|
| [A payment passes reads that have waited under 250 ms](../experiments/tail/payments-pass-new-reads.patch) | On `accounts.json`, seeds 9106 and 9107, transfers' p99 went from 896 and 870 ms to 831 and 784. But their accounts' reads went from 689 and 657 to 760 and 731. Three reads passed 550 ms for each transfer that came under 700 |
| A new session times out by the client's other handshakes, and not after 300 ms | Written, and not run. A device's first sample is its nearest entry's, so it would take a far coordinator for dead, and alert every voter |
| A write in the first packet | [No safe form exists](entries.md#no-safe-form-of-that-exists). Releasing it during the voters' second round would let any client stall a block |
| Entries keep their arcs' certificates fresh | About 7 kB/s for each public peer at 1,024 arcs, by arithmetic |
| The coordinator's door waits for the receipt | 12 ms for a mobile page, by arithmetic |

## The unanswered

Run 2 left 26 writes unanswered in its storm, and run 4 left 561, hot ones included. All but 2 and 10 were in two arcs of each run. In each of the four, voters replaced a silent coordinator within those seconds, and a starved one soon after.
A client's early refusals came only after such an arc had stalled. We found no cause in the client.

## A client's CPU

Two hosts of run 3 profiled their clients, which took 3.1 ms a request. The goal of 1 ms is missed.

| Share, % | What |
|--:|---|
| 23 | signatures: answers 12, receipts 6, lineages 3 |
| 16 | Go's scheduler, waking and parking threads |
| 12 | allocating and collecting |
| 7 | the lab weighing its peers, which it now does up to six times less often |
| 6.5 | dialling connections, with their handshakes |
| 6 | sending packets |
| 2 | key agreement, which is all that resuming sessions could save |

A client checks a lineage once in a run, and drops a repeated answer before any signature. The signatures alone take 0.7 ms, and [have no cheaper check](cost-of-a-request.md#signatures-have-no-cheaper-check).

## What stands in the way

- **A transfer with a crowded account takes two votes in a row,** 635 ms at best. By arithmetic on the apps' sizes, that is about 2% of all writes among 40,000 peers at a quarter of the load, and 5% at the whole. So their usual wait and its spread set the p99. [No shorter form](taking-back.md#a-shorter-hot-transfer) keeps such an account free in a cut.
- **A page on a mobile link takes five of its own round trips,** 675 ms, and sends 1.7% of the writes.
- **A transfer into a quiet arc waits for a probe.** That is most of the rest in `target-arcs`, whose arcs have one write in four seconds.
