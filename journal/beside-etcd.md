# Beside etcd: a slow state, and cheaper steps

The goals are twice etcd's puts and gets and four times its transfers, with a p99 under twice its own. At 68f048a2 we had [1.2, 0.6 and 1.6](cost-of-a-request.md#rates), and gets sometimes fell to a third of their rate. Gets now meet their goal. Puts and transfers miss theirs.

Rates are from 32-core EPYC VMs that ran nothing else, by [the usual method](../docs/lab/versus.md), in runs of 6 s. Profiles are from five cores of a busy Xeon, by `perf record -e cpu-clock -g` over all 13 peers.

## Results

| A second (p99, ms) | In flight | 68f048a2 | Now | etcd | Ratio |
|---|--:|---|---|---|--:|
| Puts | 8,192 | 33,657 (494); 36,336 (800); 39,604 (399) | 42,487 (385); 45,157 (413); 51,315 (322) | 26,036 (282); 29,421 (233); 30,450 (250) | 1.5 |
| Transfers | 2,048 | 4,383 (3,222); 4,407 (2,863); 8,339 (641) | 8,866 (528); 8,955 (517); 9,465 (534) | 3,739 (198) † | 2.4 |
| Transfers | 1,024 | | 8,556 (328); 8,602 (282); 8,861 (306) | the same | 2.3 |
| Gets | 16,384 | 76,100 (2,279); 222,174 (626) † | 383,706 (89); 384,774 (84); 391,114 (81) | 136,316 (231); 148,177 (217) † | 2.7 |

† On other VMs of the same kind, and 68f048a2's gets on one that was short of CPU. The rest took turns on one. etcd's transfers have 1,024 in flight, and its puts 4,096. With the 8,192 that we used to give it, it refused up to a tenth of them and made 22,835 and 24,740, which flattered us.

On the VM of etcd's transfers, puts held 38,811 a second for 90 s, and transfers 8,936 for 45 s. On another, puts made 31,143 over 240 s, with a p99 of 697 ms and no failure. So **the rate falls as ids pile up,** perhaps by a third, though neither etcd nor a short run was measured beside that one. No run lasted ten minutes.

## The slow state

We had suspected the window of read rounds, and then the pacer. In a slow run's profile, one peer took 0.92 of a core and the median one 0.25, which left no room for three more coordinators. A log of every question about the role showed the rest:

1. Peers that are under 2 ms apart send everything over TCP. So the pacer knew nothing, and the line counted as one without UDP, of 1 MB/s.
2. Every coordinator therefore lacked room, and asked for an heir. Probes on loopback read only how busy each process is, so one or two voters seemed twice as fast as the rest.
3. All four arcs asked within a second, and chose among those. One loop then served up to four arcs.
4. Its requests queued for over 100 ms, so the newest went first and the oldest were dropped after 1.5 s. That is the low median and the p99 of 2 s.

The same estimate made blocks and replies seem to need carriers. None of this happens over real distances, so it is not what hurts a hot arc there.

| Step | Slow runs of gets |
|---|---|
| A peer that sends only to near peers has `host.LocalRate`, and probes nothing | 1 of 4 |
| And a peer whose first round trips were slow counts as near once one is quick. And a voter there agrees to one heavy arc at a time | 0 of 7 |

We saw the first of those two later faults in logs, and only reasoned out the second. Counting messages to near and far peers was rejected on paper: a liar can seem near, and ask for many.
Two arcs can still begin with one coordinator, which then passes one on only once it is starved.

## Waiting

A peer gave requests 4 ms of each turn of its loop. Other arcs' blocks made turns of 100 ms, so the busiest arc's coordinator had requests that were 1.5 s old beside a pool with room.

| Requests get | Result |
|---|---|
| Half as long as the turn took | one greedy coordinator made a voter wait 482 ms, where a test allows 120 |
| That, up to 12 ms | requests still waited 1.5 s |
| The turn, less its costliest sender's part | most turns have one block, so half of a test's requests went unserved |
| **Half of each slow message whose sender differs from the last one's** | on the five cores, puts' p99 fell from 3,381 ms to 870 |

For gets, a coordinator's loop is the limit, and two fifths of it went to signing other arcs' rounds. A heavy round now leaves out the voters that were lately too late, and keeps one spare.
That is only for a local network. With 1% of packets lost, we reckon that a sixth of such rounds would wait for a resend. We have no clean figure for this change alone: a short-of-CPU VM gave 203,215 and 269,770 before it.

## What a put costs

A voter takes 19 µs for a put, where the goal needs 15. The floor is argued, from a SHA-256 block at 45 ns, a signature at 32 µs and a cache miss at 100 ns.

| Row | Before, % | Now, % | Floor, µs | What stands in the way |
|---|--:|--:|--:|---|
| Layers, staged changes, the record cache, the log, and maps | 22 | 22 | 0.9 | a change is copied six times on its way to a table |
| Pebble | 15 | 13 | 1.5 | each put adds a request id, which no later write replaces |
| Hashing | 11.5 | 13 | 1.4 | 30 blocks: the transaction, its block, its result, its shape twice and its position |
| Encoding, decoding and sizing | 15 | 11 | 0.5 | |
| Allocating, collecting and page faults | 11 | 13 | 0 | 4.5 kB a put, in a dozen places |
| The rules themselves | 15 | 15 | 0.5 | no function has 1% |
| Signatures | 5 | 7 | 1.2 | |
| TLS and system calls | 5 | 6 | 0.6 | |

So the floor is about 6.6 µs, and no row is large. A transfer takes 97 µs, and its goal needs 60. It is 2.9 steps and 2 kB of blocks, an intent stores 1.3 kB, and a busy account's head, with all its locks, is decoded and encoded at each step, for 8%.
A get takes 2 µs. The peers keep 11 of their 12 cores busy with writes, and 10 with gets. The clients have cores to spare.

These were kept. Old and new peers in one ring showed 7% less CPU for puts from the first four together, and we did not separate them.

- Layers and staged changes share one table and one hash of each key. Ties in sorting are settled eight bytes at a time.
- A block is encoded once, for its hash and for the log. Encoders no longer size a record again at every level.
- Changes stay staged for 4 s, not 1, and through a pruning. Most intents then end before they reach the store, and a transfer's searches of Pebble fell from 5.5% to 2.7. A restart has up to four times as much to run again.
- A coordinator does not copy a request that its pool holds anyway.
- Voters write their staged changes at different blocks, so that no quorum stalls at once.
- A gatherer hashes a get once, not four times, and indexes a late round instead of searching it for each new read.

## What gained nothing

Half of a ring's peers had the change, and we compared the CPU of those that did not coordinate. That is good to about 2%, even on a busy machine.

| Change | Puts' CPU |
|---|---|
| Huge pages for the heap | none |
| `GOGC=400` | none |
| A build guided by these profiles | none |
| Reusing the staged table, and fetching its slots ahead (`experiments/side-by-side/reuse-tables.patch`) | none |
| A table of positions that were lately hashed, judged by profiles | none. Transfers saved 1.4%, and gets lost 1.5 |

Signing a value's stored digest would not help here, since only values of over 512 bytes have one.

What is left for puts is a change of format: request ids in a structure of their own that is dropped by the minute, which we put at a sixth, and a block's hash made from its transactions' hashes, at 2%. Neither was built.

## Before and after, in turn

`experiments/side-by-side/versus.sh ringcohort etcd` on one 32-core VM, three times each. Cells are requests a second and the p99 in ms. Each commit has its own requests in flight, so the writes' changes mix code with load.

| | 68f048a2 | etcd beside it | 60e35bc0 | etcd beside it |
|---|---|---|---|---|
| Puts | 18,529 / 4,313; 32,313 / 1,517; 31,970 / 1,673 | 24,350; 26,583; 30,653 | 37,829 / 461; 44,556 / 433; 41,919 / 395 | 22,378; 25,227; 28,125 |
| Transfers | 4,496 / 3,617; 5,807 / 1,800; 6,942 / 2,370 | 3,189; 3,691; 3,887 | 5,496 / 447; 6,907 / 377; 8,538 / 301 | 3,018; 3,545; 4,075 |
| Gets | 117,029 / 2,038; 262,128 / 324; 290,044 / 124 | 129,838; 135,840; 137,304 | 269,184 / 127; 263,724 / 140; 359,225 / 96 | 106,381; 109,825; 137,939 |

The ratios of medians went from 1.20, 1.57 and 1.93 to 1.66, 1.95 and 2.45. The later commit's first two runs lost about 40 s of CPU each to other tenants, etcd's gets among them. Only the puts' median lies outside the earlier range.
etcd's median put rate was 5% lower with 4,096 in flight, where none failed, than with 8,192, where over a thousand did.
