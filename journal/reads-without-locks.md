# Reads of several arcs take no locks

A read of several arcs, such as an audit of four accounts, was a transaction. Transfers on popular accounts queued behind its locks, and in `ledger-short`'s storm over 1% of audits got no answer.
If one of its arcs was out, its locks in the others stayed until that was back, so a read-only device could stop a key's writes.

## The design

The client reads every arc in rounds, until the versions show one instant (`internal/client/collect.go`). `models/collect.pml` came first. It holds with 3 writes, and did once with 4, in 28 million states. It refutes five weaker rules.
Voters sign nothing new but an answer with the value left out, so the searching liar has no new move.

A first trial had the rounds, and four faults:

| In the trial | Now |
|---|---|
| It locked after 60% of the timeout, even if an arc was silent | Any read that locks, one with checks too, first needs a block from each arc, within its call and the last 1.5 s |
| Absent keys in two arcs always locked | They go by the arc's count of deletions |
| Each round fetched every value again | Values of over 4 KiB are fetched once |
| A split between rounds locked | The keys are grouped afresh |

Two designs would never lock, and were not built. Arcs could keep old versions and read at a timestamp, but they share no order of commits. A reader could pin, but that holds back all of an app's writes.

## Figures

`ringlab sim scenarios/ledger-short.json --seed N`, one run each, on one tree with and without the change. Waits are p99 in ms, and ∞ means that over 1% got no answer. No run as built broke a promise.

| Window, seed | Writes: before | after | Transfers: before | after | Audits: before | after | Unanswered writes and reads: before | after |
|---|---|---|---|---|---|---|---|---|
| storm, 11 | 3,150 | 821 | ∞ | 943 | ∞ | 2,100 | 93 | 0 |
| storm, 12 | 2,730 | 798 | 4,330 | 989 | ∞ | 2,040 | 64 | 0 |
| storm, 13 | 2,430 | 851 | 4,150 | 1,020 | ∞ | 2,050 | 55 | 0 |
| calm, 11 | 1,580 | 694 | 2,520 | 1,120 | 2,350 | 1,980 | 0 | 0 |
| calm, 12 | 2,400 | 877 | 3,530 | 1,300 | ∞ | 2,060 | 20 | 0 |
| calm, 13 | 1,490 | 615 | 2,460 | 872 | 2,310 | 1,940 | 0 | 0 |

In the storm a peer sends about 183 kB/s, where it sent 286. The goal for audits, 2,500, is met. **Those for writes and transfers, 650 and 750, are not.**

The control is `home-bigapp` with `--peers 160`, which reads one key at a time. Its writes' p99 is 807, 784 and 808 both before and after, with the same fingerprints. `ledger-histories` was not run.

## When to give up and lock

Waiting longer for a lull is better for writers, and worse for audits of keys that never rest. These rules were compared on the same three seeds.
The last column is a reviewer's trial: 40 audits of 8 accounts in 4 arcs, under 50 transfers a second.

| Rule | Writes in the storm | Hot audits that failed |
|---|---|---|
| Always lock, as before | 3,150; 2,730; 2,430 | 5 |
| After 8 rounds, or half the timeout | 642; 653; 687 | not run |
| Also after 3 rounds, if two arcs changed in each | 724, on seed 11 only | not run |
| Also after a quarter of the timeout, if they did | 604; 677; 701 | 24 |
| **As built:** once three arcs change in a round, or two after a quarter of the timeout, in mid-round too. Keys that were slow to lock go straight to locks for two timeouts | 821; 798; 851 | 1 |

I chose the last, since audits that used to finish must still finish. My wrong guess was that half the timeout would be enough for locks ([R773](bugs/R773-rounds-left-no-time-for-locks.md)):
a look at a hot key waits for its intents, so one round can take over a second. Which part of that rule costs the writers 160 ms was not measured.
Review also found [R771](bugs/R771-reads-taken-for-life.md) and [R772](bugs/R772-absent-keys-taken-for-hot.md).

## What is worse, and what is left

- A read of quiet keys takes 4 round trips where it took 3, and 6 if any is absent. One with checks first waits for a block.
- In that trial with absent keys and a reader 600 ms away, 5 of 40 audits fail at 10 transfers a second, against 1. At 2 a second its median is 2.3 s, against 0.6.
- Audits of many hot keys that follow each other with no pause failed as often as before. [R641](bugs/R641-audits-of-many-hot-keys.md) has the fix, after which [the rule for locking](busy-arcs.md#the-ledger) changed.
- An arc that goes out between its probe and its vote still leaves a read's locks in the others, and so can a client that skips the probe. Only the arcs can end that, by dropping a read's intent at its deadline.
  The reader would then need a further round to prove that its locks had held. That changes what voters sign, and was not built.
