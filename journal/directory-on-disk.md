# The directory on disk

**The problem.** A voter must trust the cohort that signed another arc's vote. It remembered 512 of 4,096, in memory, so seven citations in eight fetched a proof again.
A trial at c23e584 kept that ratio, with 4 of 32 arcs, and answered 30 of 1,165 transfers on a month-old ring. It failed on a day-old ring too, probably by pushing out cohorts that were in use.
A gateway kept up to 16,384 cohorts with their lineages, 4.8 GB by arithmetic, and fetched them again after each restart.

## What to store

| Option | For 4,096 arcs | Verdict |
|---|---|---|
| Whole lineages | 4.6 GB | More than a phone has |
| Bare cohorts, trusted | 5 MB | Whoever can write a client's cache could forge its answers. A receipt needs the proof anyway |
| **Each cohort with its [short proof](bridges.md), checked again when read** | 12.2 MB with one bridge each, and about 2 MB of addresses | Chosen. The store is one more peer, so damage, another ring's files and checkpoints need no rules of their own |

Reading a record takes 16 µs, and checking it 160 µs (`BenchmarkAStoredCohort`). The index keeps the hash of each proof that it has checked, so that is paid once a run.
A record's name says its arc, epoch and hash. So a miss reads nothing, and a client starts with one listing of a folder. Records are files, with no lock and no sync, since processes share them and a torn one only fails its check.

The bound on memory covers only what can be read again. Held arcs' cohorts and past ones keep their 512 places, so other arcs' newest cannot push them out. A route used to pin its cohort's proof, 8,192 of them, and no longer does.

A proof of over 64 KiB is not stored. Past 64 MiB the store drops what takes most bytes for its width, so a captured arc that splits without end pushes out only itself.

A running client never goes back to an earlier cohort. Keeping that rule between runs would shut every later run out of a ring whose homes had been restored. So a holder's proof displaces a cohort that only an earlier run has seen.

## Filling it

This has [since been removed](cost-of-a-peer.md#what-grows-with-the-ring).

A holder looks up 16 missing arcs every 30 s, which takes two hours for 4,096. With bridges a miss costs only one lookup, so nothing waits for the fill.
Its larger gain was unplanned: a peer that has every arc's addresses ends a [first contact's](first-contacts.md) search in one hop.

My first fill used ordinary lookups, and went round for ever. But a checkpoint voids all records at once, and 40,000 peers would then have kept retrying at the neighbours of any lost arc, just as the stewards recover it.
It would also have pulled whole lineages wherever bridges were missing. It now goes round once for each checkpoint, on one path of eight hops, and pulls nothing. By arithmetic a round moves about 80 MB, which is the price of each checkpoint to each holder.

## Figures

Simulated with `ringlab sim scenarios/old-transfers.json --cohorts-in-memory 4`. No promise broke.

| Seed | Transfers answered | p99 while filling, ms | p99 when steady |
|---|---|---|---|
| 101 | all 2,374 | 417 | 410 |
| 102 | all 2,364 | 399 | 410 |
| 103 | all 2,382 | 407 | 395 |

Bridges alone, with every cohort in memory, gave 390 ms on seed 1, and this gave 387. So the store's gain is that a ring of 4,096 arcs can do what one of 32 did. No ring that large was run.

`first-citations` answered every transfer on seeds 21, 22 and 23, with a p99 of 403, 411 and 449 ms.
