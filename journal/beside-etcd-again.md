# Beside etcd again: less work for each write

At 9d1a9e54 we had [1.66, 1.95 and 2.45 times](beside-etcd.md#before-and-after-in-turn) etcd's puts, transfers and gets, against goals of 2, 4 and 2. Peers keep 10 or 11 of their 12 cores busy, so puts needed a quarter less CPU and transfers half. No row of the profile was large, so we took many small ones.

Transfers now pass twice etcd's rate. **Puts still miss it, and gets have slowed.**

## Before and after, in turn

`experiments/side-by-side/versus.sh ringcohort etcd` on one 32-core EPYC VM. Cells are requests a second and the p99 in ms. The first of each was a warm-up, and is not in the medians. No request failed.

| | 9d1a9e54 | etcd beside it | 3df21c62 | etcd beside it |
|---|---|---|---|---|
| Puts | (32,328 / 854); 39,709 / 387; 36,694 / 407; 42,894 / 442 | (24,680 / 287); 23,036 / 326; 24,783 / 292; 25,297 / 280 | (42,691 / 415); 43,659 / 438; 45,503 / 452; 43,713 / 425 | (23,571 / 340); 23,942 / 306; 26,732 / 269; 27,605 / 267 |
| Transfers | (6,980 / 320); 7,138 / 347; 6,784 / 358; 7,923 / 309 | (3,714 / 198); 3,238 / 214; 3,783 / 181; 3,933 / 175 | (8,041 / 300); 8,266 / 300; 9,146 / 265; 9,582 / 277 | (3,573 / 194); 3,362 / 212; 4,030 / 173; 3,750 / 200 |
| Gets | (349,857 / 94); 291,743 / 125; 376,005 / 87; 370,308 / 91 | (129,113 / 262); 124,482 / 252; 124,479 / 256; 125,531 / 255 | (275,369 / 141); 306,639 / 155; 331,833 / 118; 328,722 / 119 | (120,556 / 262); 106,236 / 477; 135,119 / 241; 133,521 / 240 |

The ratios of medians went from 1.60, 1.89 and 2.97 to **1.64, 2.44 and 2.46.** Our own puts rose by 10% and transfers by 28%, both beyond the earlier range. etcd's puts were 8% faster beside the later commit, so some of that tenth may be the machine's.
Gets fell by 11%, and took 32 µs of CPU each in the quiet runs, not 28. We do not know which commit did that: one profile of each on the Xeon shows no new row. Other tenants took 13 s from the slowest gets of 9d1a9e54, 18 s from those of 3df21c62, and 27 s from etcd's.

## Each change alone

Half of a ring's peers had the change, on five cores of a busy Xeon, and we compared the CPU of those that did not coordinate. That is good to about 3%. A change that peers cannot mix is judged by its share of `perf`'s samples.

| Change | Puts | Transfers |
|---|---|---|
| Lookups skip Pebble's write buffers, which have no filters, unless a recent write may have changed the key. Staged changes are sorted as plain numbers | 3.4%; 3.1% | not measured |
| Admission hands its positions to execution, a coordinator hashes a body once and not three times, and messages are weighed by a table | 4.4% | 5.3% |
| A block is hashed by its transactions' bodies, and encoded once | 2%, by samples | 1%, by samples |
| A saturated peer gathers a second's garbage before it collects | 2.0%; 7.2%. **None that shows on the EPYC,** below | not measured |
| An intent that ends while it is staged never reaches the store | none | Pebble's batches and flushes fell from 8.5% to 6.3, with the rest |
| A resting arc looks for lapsed ids by time, not by blocks. Staging fetches its slots ahead | the sweep fell from 2.5% to 0.5, but over half of that was sorting, which is now done later | not measured |
| On a busy local network, no small block goes beside one in flight | below | 7%, and below |

The block's hash needed no model, since it changes no step of the protocol. A body does not say whether its values are withheld, so the hash covers that too. A block says which hash it has, so stored ones keep theirs.

**Costs.** Collecting less often takes memory: up to 128 MiB more, and an eighth of the heap's limit at most. Only a peer that allocates more than its live heap each second pays it.
On 40 real peers at the usual peak (`cpu-per-peer.sh`, seeds 11 to 13, both builds at once), the first six changes did nothing that shows:

| | Without | With |
|---|---|---|
| A peer's CPU, ms a second | 32.1; 31.8; 31.2 | 32.7; 31.8; 31.5 |
| Writes' p99, ms | 401; 428; 467 | 384; 514; 477 |

The seventh acts only once a block has been certified in under 10 ms, which homes never do.

## Small blocks

A block costs each voter a certificate, a signature, a sync and two packets, which we reckon at 35 puts. With two in flight, a log of proposals showed runs such as 454, 65, 17, 13, 90, 0 and 405 transactions. On a local network the second saves no wait, since the first is waiting for processors.
We tried two rules on a 32-core EPYC, in three rounds. Other tenants took 50 to 180 s of CPU from most runs of the first round, and up to 22 s in the second.

| A second | Puts | Transfers |
|---|---|---|
| etcd | 19,029; 25,087; 28,872 | 1,773; 3,542; 3,989 |
| 9d1a9e54 | 21,836; 37,720; 44,995 | 3,546; 5,878; 7,090 |
| The first six changes | 19,887; 41,997; 45,062 | 5,315; 7,134; 8,075 |
| And the window narrows by steps of the fastest block's time | 28,695; 41,612; 54,944 | 6,022; 8,058; 8,585 |
| That, collecting as Go does | 21,289; 43,891; 47,406 | |
| That, with clients waiting four times as long to share a signature | | 8,104; 9,834; 9,508 |
| **The six, and a second block only if it is as large as the last two** | 28,145; 42,006; 47,475 | 7,836; 10,340; 8,843 |

Runs of one build differ by a tenth or more there, so the two rules cannot be told apart. We kept the one that still lets a lone write pass a slow disk's sync. Puts gained less than the rows above add up to, and we have no profile from that machine to say why.

## Ten minutes

On the same VM, with the last row's build, once. No request failed, and every key and balance was right afterwards. etcd was not held beside it.

| | A second | p99, ms | Each minute, in thousands |
|---|--:|--:|---|
| Puts | 34,423 | 607 | 45.3, 40.0, 34.7, 36.4, 34.6, 30.8, 32.6, 31.8, 29.9, 28.1 |
| Transfers | 8,505 | 322 | 8.9, 9.2, 8.1, 8.4, 8.3, 8.5, 7.2, 8.6, 9.3, 8.5 |

Gets were held only on seven cores of the busy Xeon, at 3df21c62, where the clients are the limit: 49,570 a second with 8,192 in flight, a p99 of 659 ms and no failure.

Transfers hold. **Puts fall by 38%,** as 20 million ids pile up. In `experiments/real-data/voter`, a put's share of the rules and the store grew from 9 µs to 16 by 18 million. A third of that was then compaction, and 5% lookups that the filter let through. The filter has since gone from three bits a key to five.

## What stands in the way

Shares of all 13 peers' samples on the Xeon, where a voter takes 15 µs for a put and 83 for a transfer. A sample counts for the first row that its stack has.

| Row | Puts, % | Transfers, % | Floor for a put, µs | Why it stays |
|---|--:|--:|--:|---|
| Allocating, collecting and page faults | 13 | 16 | 0 | 4 kB a put, in twenty places |
| Signatures | 9 | 14 | 1.2 | a transfer's batch has few members, since a client has 64 in flight |
| Hashing | 10 | 7 | 1.0 | about 22 blocks. A result's six are fixed by receipts that must still verify |
| Pebble | 9 | 6 | 1.5 | an id for each put |
| TLS and sockets | 6 | 5 | 0.6 | |
| Encoding, decoding and sizing | 11 | 16 | 0.5 | |
| Layers, staged changes, the record cache and the log | 23 | 17 | 0.9 | cache misses in five tables, and a copy for each |
| The rules | 10 | 10 | 0.5 | |
| The mempool, the replica and the runtime's scheduler | 9 | 10 | | |

A transfer is nearly three steps at every voter, where etcd's is one entry that no follower has to judge. Four times its rate would need voters that do not all run every step.

## What was not kept

| Idea | Result |
|---|---|
| Ids dropped by the minute | Not built. An arc's keys must begin with their position, so that it can be copied and split by ranges. Time first needs a date in the id, and a range for each minute in every copy, census and recount. Minutes kept inside the store need a filter each, or a lapsed id costs a search of them all |
| An id in 80 bytes | It stays at 83. Cutting the body's hash to 12 bytes would let a signer find two attempts with one receipt in 2^48 tries |
| A fingerprint laid over the outline, to save a hash | A member could then give a request on her own key the shape of one on another's |
| The same with a short second hash (`shape-once.patch`) | 0.7% of a put, for a third form of shape |
| One allocation for many ops' results | A kept receipt would hold other requests' values. Not measured |
| Clients that wait longer to share a signature | Perhaps a tenth for transfers, but every busy client far away would wait for it |
| Huge pages, by `madvise` | None. The kernel gave 28 MB of 329 |
| `GODEBUG=madvdontneed=0` | None |
