# Throughput and overload

Rates are from an idle 32-core EPYC VM, with 13 voters on 12 cores, and are single runs unless they have a range. Runs of one build differ by a fifth, so only large steps mean anything.

## Puts

| Build | Puts a second |
|---|---|
| 14454b4, 8,192 in flight | 10,157 |
| A cache of recent records, last-level Bloom filters and 256 MiB for the store (3bb1fe7), a linger to share client signatures (b7f66a0), and admission by the block (3dd9bd6) | 12,838 to 21,232 |
| One filter for absent request ids (27ebd45), 16,384 in flight | 23,915 to 28,782 |

After the second row, transfers ran at 3,897 a second with 1,024 in flight and 2,864 with 4,096; before it a busy machine had managed 28. Gets ran at 112,965, and a write at 10 a second cost 46 CPU ms with two threads.
etcd made 16,988 puts with 1,024 in flight, which flattered us: with 4,096 and its clients on all members it made 27,588 to 30,028 in short trials.

A sweep that rested for a fixed seven sweeps saved work, but broke the clean-up of idle arcs. `Tally.Resting` replaced it.

We had expected signatures to be the cost. In a voter's profile they were 4%. Looking up records was 19%, mostly for request ids that were not there, writing them 14%, and flushes and compactions 10%.
Pebble's own filters do not cover its write buffers, and there is one for each table. `go test ./internal/store -bench BlocksOfPuts` replays a voter's use of the store, here on a busy Xeon:

| Store | µs a put |
|---|---|
| As it was | 20.8, 22.3 |
| **One filter in memory over all request ids** | 12.0, 12.6 |
| That, and each batch sorted first | 12.5, 13.3 |

Sorting was a two-line guess, and was dropped without a commit. The filter is built only after 4,096 searches in vain, so a quiet peer pays nothing. It has a 32nd of the store's memory, and will help less as an hour's ids outgrow that.

## A second pass

Each row is three alternated runs of 7 or 8 s on one VM, given as median (worst to best), in thousands a second. Rows are from different VMs, so compare only along them.

| Change | Puts | Transfers | Gets |
|---|---|---|---|
| Committed state waits in memory (29a04fd), with less allocation and a new record cache (bc0210f) | 31.1 (21.7–32.5) to 32.8 (29.8–33.8) | 5.6 (5.5–6.1) to 6.6 (6.5–6.7) | 148 (146–166) to 224 (221–229) |
| Signatures sorted by arc (7d5c8ba) | 34.2 (31.2–37.7) to 41.0 (38.1–41.4) | | |
| Tables of 8 MiB, not 2 (e30067d) | 31.2 (30.2–31.7) to 33.0 (31.3–33.5) | | |
| **All of it, from 1d9d081 to e30067d** | 31.0 (28.2–33.6) to 36.5 (35.9–41.5) | 5.5 (5.4–5.5) to 7.1 (6.5–7.5) | 142 (141–149) to 276 (247–278) |

**State that waits in memory.** We had put this off because it seemed that the simulator's disk would have to learn a new kind of loss. It did not: `kv.Lazy` lies above the disk,
so a simulated crash loses it like any other memory, and both kinds of host run the same code. Every write but a block's, a vote's and a certificate's settles it first, so handoffs,
copies and pruning are as they were. Blocks of under 32 changes are written at once, which spares quiet peers a timer. With that threshold at 0, 360 runs of six audit scenarios broke no promise.

Replaying as far as the stored certificates reach would have needed no new record, but a peer that is catching up applies blocks that have no certificate of their own. So a mark names the last one applied.

We expected this to be the large step for puts, and it was within the noise. Half of a put's state is its request id, which no later write replaces, and the blocks were more bytes than all the state.

**Signatures.** Counting a block's bytes found more than its profile had. A put took 645, of which about 230 were its entry's header: a client signed 64 puts for four arcs, and each arc kept all the hashes beside its quarter.
Signing for each arc alone would have cut those bytes, but quadrupled the signatures that a peer of all four arcs checks. So a client with hundreds of requests under way gathers up to 256, for up to 40 ms, and sorts them. One with under 125 waits as before.

**Tried and dropped,** as settings, in three runs each:

| Setting | Thousands of puts a second | Without |
|---|---|---|
| Write buffers of 16 MiB, not 51 | 34.1–38.4 | 38.1–41.4 |
| `GOGC=400` | 38.3–40.8 | 38.1–41.4 |
| Tables of 16 MiB with blocks of 32 KiB, synced every 64 MiB | 34.7–41.3, on less CPU but with idle cores | 38.1–41.4 |
| Blocks of 32 KiB alone | 31.7–32.4 | 30.2–31.7 |

**Not built: a log of its own for blocks.** Pebble's log, buffers, flushes and compactions are a quarter of a put's CPU, and blocks are a little over half of their bytes. Such a log would still have to write and sync them,
so we put the gain at an eighth, which would not reach the goal. It would need a new version of the store, a second sync for each vote, and its own handling of full disks, damage and erasure.

**Transfers** have no waste left in their steps. In a count on a busy machine one took about 1.7 votes and 0.9 resolutions, with no retries, and 2.3 KB of blocks. A third of that is evidence, and nearly a third entries' headers. Both are fixed by the records' format.

## Gets

Equal gets that a client begins in one instant now share a query. That is safe because the nonce has not left yet. It needs no new format, unlike sharing inside a round, which would also work across clients.
With the request ids out of the record cache too, gets ran at 122,712 to 139,729 a second, with more in flight than before; we did not separate the causes.

Sharing inside a round was the next plan, but the profile showed that hot keys were already cheap. A sixth of a voter's time went to cold keys that missed the record cache. Its two generations could count on
only half of its memory, so it became one map that evicts at random. Then a get's working copy of its key was kept off the heap, and its position hashed once. Together those doubled the rate, and sharing was not built.

## Overload

The simulator said that overload was handled: a coordinator refuses an app whose queue is a second long. But simulated peers have no CPU cost. With 16 real peers on 4 cores, `versus/overload.sh` showed a collapse.
Our reading is that the wait was in blocks and inboxes rather than that queue, and that each late request then went to two more voters and finally to all.

| Client | Puts answered a second, of those offered | Transfers | Memory |
|---|---|---|---|
| Sheds only once a voter says "overloaded", and keeps 128 requests with each arc (23f6888) | 3,930 of 4,000; 703 of 24,000 | 676 of 1,000; 192 of 6,000 | 5 peers passed 600 MB and died |
| **Also sheds when its own proofs come late, keeps 32, and lets 16 a second turn to other voters** (78c0c30) | 3,016 of 3,000; 3,339 of 18,000 | 797 of 800; 774 of 2,400 | 188 MB at most |

In the first row the two rings ran at once, on separate cores. The limit was then tuned against `hottest-account.json`, which is slow but not overloaded, and stalls for 3 s at a change of epoch:

| Requests kept with an arc | Transfers answered |
|---|---|
| No limit | 99.8% |
| What it served in a sixth of a timeout; silence counts as lateness | 80% |
| The same, but only late proofs count | 74% |
| A quarter | 89% |
| A third, with up to 1,024 more held unsent for two thirds of their timeout | 100% |
| **A third, held for a quarter** | 98.9% |

A window shorter than the honest round trip throttles a healthy arc. The long hold is best here, but it sends requests with too little time left: on overloaded uplinks that setting, with a floor of 16, saved 55 writes where the last row saves 71.

The first overload runs also reported lost money. An export showed every total exact. `ringlab load` had begun its read-back a second after the traffic, while transfers that had timed out were still being applied. It now waits for them.

## Breadth

The worst gap was one that no steady load shows. A command that wrote keys in several arcs exited as soon as it had its answer, and the next one waited 1,641 ms for the arcs to unlock them. `Close` now waits for the resolution, and the same command takes 68 ms.
