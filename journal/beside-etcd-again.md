# Beside etcd again: less work for each write

At 9d1a9e54 we had [1.66, 1.95 and 2.45 times](beside-etcd.md#before-and-after-in-turn) etcd's puts, transfers and gets, against goals of 2, 4 and 2. Peers keep 10 or 11 of their 12 cores busy, so puts needed a quarter less CPU and transfers half. No row of the profile was large, so we took many small ones.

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
