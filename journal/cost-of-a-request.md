# Where a peer's and a client's CPU goes

40,000 peers fit the lab's 2,048 cores only if a peer takes 22 ms of CPU a second, and a client 1 ms a request. On 64 hosts they took [51 and 4](target-with-wide-arcs.md). This is the profile that says what to take first.

## Method

`target-280s` without its faults, hot keys and histories, on 80 real peers in two arcs, with four cores of a 2.8 GHz Xeon that other work shared. `perf record -e cpu-clock -g` sampled every process for 20 s, kernel included. It is one run, at cbb1196b with the first change below.

## Peers: 23 ms/s

A voter took 38 ms/s, a coordinator 137, and a peer with no vote 4. Rows overlap where one calls another.

| Share, % | What | Floor, and what would reach it |
|--:|---|---|
| 15 | checking the arc's own certificates, about 18 a second | 32 µs a signature is the library's floor. Only fewer blocks, or codes in place of signatures, would cut it |
| 5 | checking other arcs' certificates | |
| 4 | checking clients' signatures | |
| 13 | system calls of all kinds | |
| 8 | allocating, and 3 more collecting | |
| 7 | sleeping and waking | |
| 7 | running blocks, half of it in the store's lookups | |
| 6 | standbys' blocks | one certificate for many blocks |
| 5 | sending packets | |
| 4.5 | reads | |
| 4.4 | syncs | |
| 3 | the lab's delay line | it is off on separate hosts |
| 2 | the store's size, asked again for every chain | |

No row is large, and most of a voter's cost is paid for each beat, whatever that carries.

## Clients: 1.9 ms a request

| Share, % | What |
|--:|---|
| 27 | signatures: answers 12, receipts 5, a certified time 5 and lineages 4 |
| 13 | system calls |
| 13 | allocating and collecting |
| 12 | handshakes, which were 30 |
| 9 | sleeping and waking |
| 3 | reading the peers' samples, which is the lab's |

### A second look

The same method, with the two builds in turn on three new seeds. The machine's speed varied by a tenth between runs, so signatures' share is the steadier measure: their number did not change.

| | 68f048a2 | With [entries in files](entries-in-files.md) and what follows |
|---|---|---|
| A request, ms | 1.50; 1.55; 1.42 | 1.34; 1.31; **1.46** |
| Signatures' share, % | 25; 25; 24 | 27; 29; 30 |
| Writes' p99; reads', ms | 907, 783, 858; about 630 | 703, 690, 704; about 490 |

That is about a seventh less, and **the goal of 1 ms is missed.** The later build has other changes of the same day, and most of its gain in waits is [a mended lab](bugs/NE1-the-labs-pages-took-a-round-trip-more.md).
With no devices and no watches a request took 0.92 ms. So the rest is mostly first contacts, which were measured alone at a quarter of the load, one run each:

| Each row adds to the last | A first contact, ms | A peer's packets; kB a second |
|---|--:|---|
| Before | 7.9 | 87; 61 |
| A read goes to two entries, unpadded, and the TLS certificate is made when needed. The lab's pages stop trying UDP and TLS | 6.6 | 73; 49 |
| The lab's doors answer in the handshake | 5.7 | 68; 45 |

The product's part of the second row was not timed apart from the lab's.

| What stands in the way | ms a request | |
|---|--:|---|
| Signatures | 0.4 | An answer needs 13, and a lineage 20 more. Among 1,024 arcs no certificate serves two of a client's requests, so this will rise |
| System calls and waking | 0.4 | The loop woke 7 times for a request: 3.7 for packets, 1.4 for parity and acknowledgements, and 0.9 for the call. Under 0.5 found nothing to do |
| Allocating and collecting | 0.2 | 85 kB a request, a third of it in the library's batches |
| The lab | 0.1 | Weighing its peers, its delay line, and its record |

| Lead | Why it was not built |
|---|---|
| Resuming a session | A handshake already carries its request, and costs 0.23 ms. Peers would have to keep or seal state for devices that seldom meet them twice |
| Not checking a stored proof again | 0.7 ms for each arc and run. The folder is shared between apps, and would have to be trusted |
| A spare entry leaves the proof out | A page gets proof and answer in one message, so it would pay a round trip whenever the spare came first. Asking two entries and not three saves half as much, with no new rule |

## Key agreement

X25519 was 28% of the clients' CPU. The Noise library calls `x/crypto`, which works out the private key's public half anew for every agreement. We also paid for one more agreement in each handshake, only to refuse a key of small order before the library saw it.

| µs | An agreement | A fresh key |
|---|--:|--:|
| `x/crypto` | 163 | 163 |
| curve25519-voi | 87 | **19** |
| CIRCL, with its assembly | **53** | 36 |

So a fresh key comes from voi, and an agreement from CIRCL on amd64 and from voi elsewhere. A key of small order now gives zeros, as Noise's specification advises, which makes the extra agreement needless.
The dialling end's five agreements and one key took 980 µs, and its four and one now take 230. Agreements fell from 21% of the clients' CPU to 6.5%. A request went from 2.29 ms to 1.90, though on 128 peers and then 80.

## Signatures have no cheaper check

| µs a signature | |
|---|--:|
| one alone | 51 |
| 13 in a batch, with keys that are cached; that are not | 32; 40 |
| 104 in a batch | 29 |

We had guessed that tables for a cohort's 19 keys would halve this. Two fixed-base products take 24 µs and unpacking the signature 7, so they gain nothing. Larger batches gain a tenth.

## Beside etcd

With 13 peers on two cores, in shares of the peers' CPU:

| Puts | % | Gets | % |
|---|--:|---|--:|
| the store: compaction and flushes 13, lookups 10, the log 6, memory tables 4 | 33 | hashing answers, and their tree | 23 |
| signatures | 11 | looking values up | 19 |
| hashing | 9.5 | reading and decoding rounds | 13 |
| encoding blocks again | 6 | signatures | 7 |

Every voter hashes each answer's whole value, though a round has many equal ones under Zipf's law. A stored digest would spare that.

### Rates

`experiments/side-by-side/versus.sh ringcohort etcd`, on a 32-core VM that ran nothing else. Version 0.5 and df92b1fd took turns, three times. The first run of 0.5 lost 7 to 12 s of CPU to other tenants in each work.

| A second | Version 0.5 | etcd beside it | df92b1fd | etcd beside it |
|---|---|---|---|---|
| Puts | 25,228; 36,699; 43,175 | 28,065; 28,977; 32,537 | 31,225; 33,638; 38,628 | 26,492; 28,892; 34,827 |
| Transfers | 5,488; 7,090; 8,249 | 3,777; 4,063; 4,255 | 4,165; 6,165; 8,710 | 3,957; 3,931; 4,110 |
| Gets | 243,846; 253,214; 282,031 | 126,965; 139,376; 143,815 | **89,589; 95,827; 156,007** | 135,893; 156,577; 157,864 |
| Our gets' p99, ms | 134; 144; 122 | | **2,472; 2,349; 1,374** | |

**Gets fell to 0.38 of what they were.** The peers kept 7 to 9 of their 12 cores busy, where they had kept 11. Writes' medians lie within the old ranges.

We suspected the window of read rounds: each new read searches the late rounds, and 80 ms of slack may starve an arc that is short of CPU. `experiments/overload/read-slack.patch` mends both. On another such VM, gets alone, in turn:

| | Gets a second | p99, ms |
|---|---|---|
| 9942cd39 | 109,144, on a host that was short of CPU; 269,402; 288,411 | 534; 341; 246 |
| With the patch | 245,172; **92,442**; 237,896 | 363; **2,103**; 742 |

So the patch was not taken. Gets can still reach their old rate, but some runs fall into a slow state, with or without it. The median wait stays at 44 ms in that state. Its cause was [traced later](beside-etcd.md#the-slow-state): one peer had come to coordinate several arcs.
