# The target, with carriers, entries and bounded queues

**The number is finite, and the goal is still missed.** On 2,560 real peers the storm's writes had a p99 of 1,160 ms, with 99.91% answered. The goal is 700 with 99.99%, and the limit about 445.
`serves` is broken around the cut, so 10,240 peers were not tried. No run showed a lost write or a wrong answer.

## The questions, each written before its runs

1. With [wide arcs alone](target-with-wide-arcs.md), 2,560 peers left 1.5% of the storm's writes unanswered: a coordinator's uplink filled, and its arc stayed behind. Do carriers, bounded queues, entries and the new rules for locks answer 99.99% of them, and do failures end when the cut heals?
   One machine holds 320 real peers, whose 8 arcs share all the hot keys, and it has none of the pauses that other tenants cause. Each change was measured alone in the simulator. The smallest ring whose hot keys have arcs of their own is the last run's: 64 hosts of 8 cores.
2. 40,000 peers on 256 hosts are 156 to a host, and version 0.5 collapsed at that density with no fault. Does a ring that is packed so now come up, and ride out the storm and the cut? What share of the load fits?
   One machine has neither the tunnels' cost nor other tenants. A peer's load does not depend on the ring's size, apart from the hot keys, so 16 hosts will do: 2,496 peers, with the hot streams at a sixteenth, which is their weight among 40,000.
3. Those two runs failed where a coordinator's one thread was full, and after the cut. They lacked hash locks, the mended window of blocks and the quieter healing. Does the same ring pass with those, on a new seed, and with threads as a peer has them outside the lab?

## Every run

Hosts are 8-core VMs with 1,500-byte packets, and 80 ms, 10 ms of jitter and 1% loss between any two. Tunnels use the same cores, and speeds vary between hosts and runs. Each run had its own hosts. In all they took 177 core-hours.

    ringlab host scenarios/target-280s.json --seed S --peers 2560 --client-rate 300 --real-network --fit-threads --result-size 650KB --hosts … --index I --start T --data DIR --out DIR
    ringlab merge results --out out/target

| | [Before](target-with-wide-arcs.md#run-5) | 1 | 2, packed | **3** |
|---|---|---|---|---|
| Build; seed | 0445811f; 8103 | 2a5b53af; 8201 | d024103e; 8202 | **eb039704; 8203** |
| Peers; hosts; load | 2,560; 64; all | the same | 2,496; 16; a quarter | 2,560; 64; all |
| A busy peer's threads | one | one | all | all |
| The storm's ordinary writes answered | 98.5% | 99.94% | 94.1% † | **99.91%** |
| Their p50; p99, ms | 398; infinite | 414; 1,387 | 347; infinite † | **375; 1,160** |
| Reads' p99, ms | 2,719 | 897 | infinite † | **666** |
| Hot keys' writes: answered; p99 | 84%; infinite | 98.3%; infinite | all; 862 | **99.91%; 1,501** |
| With histories: answered; p99 | 98.3%; infinite | 99.87%; 1,942 | all; 1,281 | **99.5%; 2,613** |
| The calm's ordinary writes answered | 98.1% | 99.35% | 94.2% † | **all** |
| Servable requests answered in the cut | 83% | 86% | 93% | **99.6%** |
| The last failure after the healing, s | over 65 | 36 | over 64 | **30** |
| Settled after the storm; the cut, s | 80; 60 | 43; 42 | 41; 63 | **37; 25** |
| A peer in the storm: CPU ms/s; packets; kB/s | 51; 192; 140 | 53; 199; 144 | 20; 80; 36 | **42; 154; 108** |
| A client's request, ms of CPU | 4.0 | 3.2 | 3.2 | **3.0** |
| CPU that hosts lost, %: half; 90%; last | 10; 33; 51 | 16; 38; 55 | 9; 28; 74 † | 8; 32; 54 |
| Broken | `serves`, `settles`, `refusals_on_time` | `serves`; `refusals_on_time` undecided | `serves`, `settles`, `refusals_on_time`, `no_crashes` | `serves` |

† One of the 16 hosts lost three quarters of its CPU while it prepared, and began 237 s late. Its apps' requests count as unanswered, and they were a sixteenth. The other hosts' logs showed all answered at 50 s, with p99s of 717 to 1,275 ms for writes.

- **Run 3 differs from run 1 in more than its code:** in seed, hosts and threads, and its hosts had first written to 8 GiB of their memory. The first write to a GiB took 2.8 to 5.2 s on them, and a later one 0.7 to 0.9. So some of what we called other tenants' load may be the machines' own page faults.
- Run 3's build lacks the later fixes, chiefly of resent shards, of which busy key goes first, and of tests' failures.
- The checker judged a quarter of the keys and half of the saved writes in runs 1 and 3.

## Run 3

### Where the time went: storm, 40 to 100 s

**The wait, beside the limit.** An unanswered request waits for ever. The limit is by arithmetic, with round trips of 85 ms and syncs of 10. A write takes three trips and two syncs, and a read two trips. A first contact takes two trips more, and sets the p99's limit where over 1% of requests are such.

| Requests | Offered | Answered | p50 ms | p99 ms | Limit, ms |
|---|--:|--:|--:|--:|--:|
| All ordinary writes | 96048 | 99.91% | 375 | 1160 | 445 |
| … of running clients | 85578 | 99.908% | 368 | 1093 | 275 |
| … of first contacts | 10470 | 99.923% | 547 | 1472 | 445 |
| All ordinary reads | 461476 | 99.987% | 243 | 666 | 340 |
| Writes, histories | 12612 | 99.524% | 653 | 2613 | 275 |
| Reads, histories | 40096 | 99.865% | 279 | 2463 | 170 |
| Writes, hot | 20135 | 99.91% | 536 | 1501 | 275 |
| Reads, hot | 69816 | 100% | 284 | 721 | 170 |

**Each phase.** Mean ms, of a sample of the answered requests. Typical is the middle tenth. The last three phases are in the arc that answered last. The way there and back has handshakes and resends, and all of a read's time in the arc.

| Requests |  | Sampled | All | Before the client took it | Finding the arc | Earlier attempts | Other arcs, locks | Wrong or silent voters | There and back | Queue | Rounds |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A write's limit |  |  | 275 | 0 | 0 | 0 | 0 | 0 | 85 | 0 | 190 |
| Writes, ordinary | typical | 10762 | 362 | 1.9 | 0.9 | 0 | 0 | 0.1 | 98 | 38 | 223 |
|  | slowest 1% |  | 1615 | 6.4 | 62 | 39 | 340 | 124 | 261 | 277 | 506 |
| Writes, ordinary, first contact | typical | 683 | 480 | 2.0 | 105 | 0 | 0 | 0.1 | 103 | 36 | 234 |
|  | slowest 1% |  | 1383 | 3.1 | 178 | 306 | 341 | 0 | 171 | 111 | 274 |
| Writes, ordinary, web page | typical | 569 | 700 | 3.1 | 288 | 0 | 13 | 0 | 152 | 25 | 219 |
|  | slowest 1% |  | 1932 | 2.8 | 478 | 337 | 102 | 0 | 203 | 230 | 578 |
| Writes, histories | typical | 1424 | 615 | 4.9 | 1.9 | 0 | 199 | 0 | 94 | 81 | 235 |
|  | slowest 1% |  | 2619 | 9.7 | 153 | 1279 | 353 | 0 | 287 | 248 | 289 |
| Writes, histories, first contact | typical | 163 | 831 | 3.9 | 198 | 0 | 237 | 0 | 109 | 56 | 226 |
|  | slowest 1% |  | 2476 | 1.5 | 159 | 832 | 1147 | 0 | 95 | 37 | 204 |
| Writes, hot | typical | 2267 | 528 | 13 | 2.5 | 0 | 47 | 0.1 | 150 | 40 | 274 |
|  | slowest 1% |  | 1686 | 2.8 | 100 | 67 | 699 | 0 | 363 | 68 | 387 |
| Writes, hot, first contact | typical | 260 | 795 | 6.4 | 221 | 0 | 142 | 7.3 | 139 | 21 | 258 |
|  | slowest 1% |  | 2595 | 2.0 | 323 | 0 | 1792 | 0 | 105 | 19 | 354 |
| Reads, ordinary | typical | 6573 | 236 | 1.0 | 0.5 | 0 | 0 | 0 | 235 | 0 | 0 |
|  | slowest 1% |  | 914 | 1.1 | 0.8 | 0 | 0 | 39 | 873 | 0 | 0 |
| Reads, ordinary, first contact | typical | 423 | 332 | 1.4 | 0 | 0 | 0 | 7.3 | 323 | 0 | 0 |
|  | slowest 1% |  | 1170 | 1.2 | 0 | 0 | 0 | 527 | 641 | 0 | 0 |
| Reads, ordinary, web page | typical | 341 | 516 | 1.7 | 0 | 0 | 0 | 0 | 515 | 0 | 0 |
|  | slowest 1% |  | 1320 | 1.5 | 0 | 0 | 0 | 553 | 766 | 0 | 0 |
| Reads, histories | typical | 543 | 266 | 1.3 | 0.1 | 0 | 0 | 0 | 264 | 0 | 0 |
|  | slowest 1% |  | 3178 | 0.5 | 0 | 0 | 0 | 0 | 3178 | 0 | 0 |
| Reads, hot | typical | 995 | 278 | 1.4 | 7.5 | 0 | 0 | 0 | 270 | 0 | 0 |
|  | slowest 1% |  | 863 | 1.1 | 184 | 0 | 0 | 0 | 678 | 0 | 0 |

**Half, 90% and the last.** An arc's wait is from its coordinator's taking a write to the receipt.

|  | Half | 90% | Last |
|---|--:|--:|--:|
| 64 arcs: requests a second | 243 | 311 | 1112 |
| Arcs: typical wait, ms | 248 | 290 | 333 |
| Arcs: p99 wait, ms | 563 | 999 | 3516 |
| Arcs: unanswered requests | 0 | 1.0 | 242 |
| Arcs: new terms | 0 | 1.0 | 3.0 |
| Arcs: handoffs | 0 | 1.0 | 1.0 |
| Voters: CPU, ms/s | 66 | 116 | 634 |
| Voters: a sync's wait, ms | 5.6 | 18 | 57 |
| Voters: uplink busy, % | 1.0 | 14 | 62 |
| 64 hosts: busy, % | 36 | 45 | 55 |
| Hosts: stolen, % | 8.0 | 32 | 54 |
| Hosts: their peers stalled, % | 0.0 | 0.6 | 5.6 |
| Hosts: clients' CPU, ms/s | 482 | 767 | 911 |

**A peer's second.** Means, in ms unless marked. Stalled is when a timer was over 10 ms late. Waiting is what the four before it leave, though they can overlap: the peer waits for packets. The wait for a core is summed over its threads. Clients took 3.00 ms of CPU for a request, with their watches and the recording.

|  | Peers | Computing | Sending | On disk | Stalled | Waiting | For a core | Sync waits | Packets | Sent, kB | Copies, kB | Written, kB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Every peer | 2513 | 42 | 24 | 59 | 3.6 | 872 | 48 | 12 | 154 | 108 | 0.0 | 313 |
| Voters, up to the 90% | 1088 | 64 | 31 | 117 | 5.8 | 782 | 71 | 25 | 137 | 78 | 0.0 | 570 |
| Voters, the busiest 10% | 121 | 204 | 186 | 142 | 15 | 453 | 168 | 30 | 1765 | 1458 | 0.0 | 649 |
| Coordinators | 82 | 226 | 187 | 127 | 14 | 445 | 170 | 26 | 2287 | 1924 | 0.0 | 579 |
| With no vote | 1304 | 7.2 | 2.8 | 2.2 | 0.7 | 987 | 17 | 0.5 | 17 | 5.9 | 0 | 66 |

**The slowest arcs.** First those that left 1% unanswered, then by the p99 wait. trace.txt has each one's terms, epochs and errors. Busy arcs follow.

| Arc | Requests/s | Unanswered | p50 ms | p99 ms | Queue, p99 | Rounds, p99 | New terms | Why |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 011000\* | 311 | 242 | 259 | 3516 | 2384 | 1901 | 1 | starved host (stalled for 12% of the time; 30% of host 56's time was stolen) |
| 110000\* | 211 | 0 | 243 | 1431 | 508 | 943 | 2 | starved host (47% of host 1's time was stolen) |
| 100011\* | 341 | 1 | 252 | 1394 | 1122 | 312 | 0 | another arc (1 unanswered requests may have met its locks) |
| 001110\* | 284 | 1 | 317 | 1370 | 747 | 804 | 2 | starved host (stalled for 15% of the time; 42% of host 28's time was stolen); handoff (1) |
| 110101\* | 263 | 1 | 246 | 1256 | 603 | 895 | 1 | starved host (47% of host 1's time was stolen) |
| 110100\* | 1112 | 0 | 266 | 996 | 743 | 322 | 0 | load (1112 requests a second, where 242 is usual) |
| 000001\* | 780 | 24 | 317 | 800 | 328 | 524 | 0 | load (780 requests a second, where 242 is usual); starved host (27% of host 42's time was stolen); handoff (1) |

**The slowest hosts.** By the p99 wait of the requests that they coordinated. In the simulator, each peer is a host.

| Host | p99 ms | Busy, % | Stolen, % | Stalled, % | Why |
|---|--:|--:|--:|--:|---|
| 11 | 3528 | 41 | 5.1 | 0.0 | starved host (in 001110\*, which it coordinated) |
| 18 | 2789 | 34 | 7.3 | 0.0 | starved host (in 001110\*, which it coordinated) |
| 56 | 2752 | 33 | 30 | 3.8 | starved host (30% of host 56's time was stolen) |
| 1 | 2570 | 33 | 47 | 3.4 | starved host (47% of host 1's time was stolen) |
| 61 | 0 | 32 | 54 | 5.6 | slow disk (a sync takes 44 ms); starved host (54% of host 61's time was stolen; host 61's cores were 86% taken) |

## Why the last were last

- **A coordinator on a starved host keeps its role too long.** Nearly all of the storm's unanswered writes were one arc's, from 75 to 85 s, and they ended when its coordinator asked for relief at 86 s. Another arc did the same from 117 to 122 s, and run 1's hottest from 36 to 48.
- **The healing is a burst.** For its first 10 s a peer took 62 ms/s and sent 189 kB/s. The hottest arcs' coordinators stalled for up to 73% of the time, and only 57% of hot writes were answered. Every request that failed in the cut leaves something to withdraw or finish, and clients that were cut off all return at once; which weighs most was not counted.
- **Pages set the p99's floor.** A page's typical first write takes 700 ms, and pages are 5% of the writes. No safe way to [date it sooner](entries.md) is known, so 700 for the p99 is out of reach on these hosts as the scenario stands.
- **Running clients' p99 is 1,093 ms, against a typical 368.** The slowest writes lose 280 ms more in rounds, 240 in the queue, 160 on the way and 340 to other arcs' locks.

## What fits at 156 peers a host

At a quarter of the load the hosts were 56% busy through the storm, and nothing collapsed as the ring started. The cut took one host that we watched to 77% and the healing to 87%, and requests failed for a minute after it.
That build lacked the quieter healing, and its trickled copies did not yet yield to a slow machine. A whole load would need 6.5 cores for the peers alone. So **a quarter fits the storm, and is not yet shown to fit the cut.**

One host of a ring of 40,000, tried alone, prepared in 66 s on four cores. Its peers took 52 MiB each, and its clients 740.

## Each change's own gain

No run here had one change alone. [Carriers](carriers.md), [bounded queues](overload-feedback.md), [entries](entries.md), [taking attempts back](taking-back.md), [slowness](slow-is-not-dead.md), [the healing](healing.md) and [key agreement](cost-of-a-request.md#key-agreement) were each measured on one machine.

## Wrong guesses

- That uplinks were the only limit. Once they were spread, the same arcs failed on their coordinators' CPU.
- That 75 s is time enough for every host to prepare.
