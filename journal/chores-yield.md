# Chores yield

A split's rebuild, expiry, a recount and the deleting of a group all run in blocks, on the thread that serves requests. Each took as much of every block as the rules allow.
On real arcs the median write rose from about 10 ms to between 350 and 920, for minutes.

## Designs

| Design | Verdict |
|---|---|
| Smaller slices in every block | on paper: the right size depends on the disk, and an idle arc would crawl |
| A rest in the rules, such as every fourth block | on paper: blocks come as requests do, so their count says nothing of time |
| A rate for each kind of chore | on paper: four constants, and two kinds at once take twice the share |
| **The coordinator times a slice, and rests all chores in proportion** | built: `txn/chores.go` |

Voters check none of it. The rules changed in one way: after its first slice, a rebuild moves only in blocks that carry a chore.
A transaction of 64 or more deletes and no other write is a chore too, so any program's bulk delete yields, and not only our command's. No chore waits over 2 s, or its sender would give up.

## Figures

These are [four real voters](../experiments/real-data/README.md) and a client on three cores of a busy VM, with 50 writes and 200 reads a second. Each is one run. The calm median write took 5.5 to 6.5 ms.

| Trial | Median write before, ms | After | p99 after | The chore took |
|---|---|---|---|---|
| `group`: 150,000 records | 374 | 11 | 85 | 98 s, from 33 |
| `expiry`: 400,000 keys | 345, and 177 requests failed | 11 | 445 | about 400 s at its rate, from 200; the run ended early |
| `split` | 350, at 2 GB | 7 to 20, at 2.9 GB | mostly under 160; once 724 | about 70 s |

**A wrong guess.** We took expiry's long tail for the length of one chore, and cut that from 2,048 keys to 256 in a busy arc. The p99 only fell from about 500 ms to 445.

Gets of keys that have just expired are requests too: [BP1](bugs/BP1-gets-of-expired-keys-crawled.md).

## What is left

- **Compaction does not yield.** During expiry it took half of a voter's CPU, and wrote 10 to 25 MB/s. Most of that is Pebble's compaction of tables that are dense with tombstones: in a flood of reads of those keys, a voter with it turned off wrote 16 MB in 20 s, and the others over 200.
  It is still on, since scans of lists that are trimmed at one end may need it, and we have not measured those.
- A recount takes longer in a busy arc, so [T8](bugs/T8-counts-after-splits.md) lasts longer.
