# The first run of 40,000 peers

This is run 6 of [the target](target-at-full-size.md), before [the table was bounded](what-grew-with-the-ring.md), which is what grew.

It broke `serves` (603 of 349,826), `settles` (164 of 2,048), `cohort_changes` (2), `no_stuck_keys` (7,148 of 326,184), `watches_keep_up` (1), `no_false_blame` (114) and `refusals_on_time` (71). `seated_copies` was undecided. The checks of data and answers held.

## Where the time went: storm, 40 to 100 s

**The wait, beside the limit.** An unanswered request waits for ever. The limit is by arithmetic, with round trips of 85 ms and syncs of 10. A write takes three trips and two syncs, and a read two trips. A first contact takes two trips more, and sets the p99's limit where over 1% of requests are such.

| Requests | Offered | Answered | p50 ms | p99 ms | Limit, ms |
|---|--:|--:|--:|--:|--:|
| All ordinary writes | 375236 | 99.332% | 390 | 2773 | 445 |
| … of running clients | 334892 | 99.335% | 375 | 2773 | 275 |
| … of first contacts | 40344 | 99.305% | 592 | 2943 | 445 |
| All ordinary reads | 1800145 | 99.392% | 243 | 1360 | 340 |
| Writes, histories | 3106 | 100% | 680 | 2321 | 275 |
| Reads, histories | 10071 | 100% | 253 | 1160 | 170 |
| Writes, hot | 5013 | 99.88% | 781 | 3732 | 275 |
| Reads, hot | 17515 | 100% | 284 | 1051 | 170 |

**Each phase.** Mean ms, of a sample of the answered requests. Typical is the middle tenth. The last three phases are in the arc that answered last. The way there and back has handshakes and resends, and all of a read's time in the arc.

| Requests |  | Sampled | All | Before the client took it | Finding the arc | Earlier attempts | Other arcs, locks | Wrong or silent voters | There and back | Queue | Rounds |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A write's limit |  |  | 275 | 0 | 0 | 0 | 0 | 0 | 85 | 0 | 190 |
| Writes, ordinary | typical | 20811 | 373 | 2.0 | 1.6 | 0 | 0.2 | 9.6 | 98 | 32 | 229 |
|  | slowest 1% |  | 2669 | 54 | 441 | 479 | 255 | 179 | 638 | 156 | 466 |
| Writes, ordinary, first contact | typical | 1359 | 522 | 3.1 | 158 | 0 | 0 | 9.0 | 99 | 26 | 227 |
|  | slowest 1% |  | 2120 | 5.4 | 330 | 455 | 221 | 241 | 392 | 125 | 351 |
| Writes, ordinary, web page | typical | 1186 | 671 | 2.1 | 246 | 0 | 0 | 16 | 154 | 28 | 224 |
|  | slowest 1% |  | 2532 | 103 | 652 | 496 | 100 | 102 | 324 | 180 | 575 |
| Writes, histories | typical | 185 | 673 | 2.4 | 181 | 0 | 55 | 7.3 | 98 | 72 | 257 |
|  | slowest 1% |  | 2892 | 1.5 | 96 | 2149 | 0 | 0 | 70 | 249 | 327 |
| Writes, histories, first contact | typical | 18 | 820 | 2.0 | 291 | 0 | 184 | 0 | 74 | 0 | 268 |
|  | slowest 1% |  | 1232 | 3.0 | 587 | 0 | 0 | 0 | 168 | 176 | 298 |
| Writes, hot | typical | 270 | 1050 | 2.2 | 12 | 0 | 173 | 11 | 348 | 54 | 450 |
|  | slowest 1% |  | 4354 | 5.0 | 1608 | 639 | 673 | 211 | 366 | 5.0 | 846 |
| Writes, hot, first contact | typical | 27 | 1056 | 4.7 | 150 | 0 | 110 | 0 | 335 | 140 | 316 |
|  | slowest 1% |  | 2150 | 2.0 | 304 | 0 | 367 | 0 | 810 | 132 | 535 |
| Reads, ordinary | typical | 6323 | 233 | 1.3 | 0.2 | 0 | 0 | 2.5 | 229 | 0 | 0 |
|  | slowest 1% |  | 1440 | 122 | 30 | 0 | 0 | 160 | 1128 | 0 | 0 |
| Reads, ordinary, first contact | typical | 394 | 347 | 2.9 | 0 | 0 | 0 | 4.9 | 339 | 0 | 0 |
|  | slowest 1% |  | 1660 | 28 | 0 | 0 | 0 | 588 | 1044 | 0 | 0 |
| Reads, ordinary, web page | typical | 364 | 438 | 1.8 | 0 | 0 | 0 | 0 | 436 | 0 | 0 |
|  | slowest 1% |  | 1098 | 1.5 | 0 | 0 | 0 | 522 | 575 | 0 | 0 |
| Reads, histories | typical | 37 | 228 | 2.0 | 0 | 0 | 0 | 0 | 226 | 0 | 0 |
|  | slowest 1% |  | 1243 | 1.0 | 1.0 | 0 | 0 | 0 | 1241 | 0 | 0 |
| Reads, hot | typical | 57 | 277 | 2.4 | 4.1 | 0 | 0 | 0 | 270 | 0 | 0 |
|  | slowest 1% |  | 1135 | 0 | 0 | 0 | 0 | 0 | 1135 | 0 | 0 |

**Half, 90% and the last.** An arc's wait is from its coordinator's taking a write to the receipt.

|  | Half | 90% | Last |
|---|--:|--:|--:|
| 1024 arcs: requests a second | 48 | 70 | 563 |
| Arcs: typical wait, ms | 240 | 271 | 491 |
| Arcs: p99 wait, ms | 468 | 1109 | 7926 |
| Arcs: unanswered requests | 9.0 | 30 | 187 |
| Arcs: new terms | 0 | 2.0 | 6.0 |
| Arcs: handoffs | 0 | 1.0 | 2.0 |
| Voters: CPU, ms/s | 34 | 62 | 243 |
| Voters: a sync's wait, ms | 7.4 | 33 | 2091 |
| Voters: uplink busy, % | 0.8 | 6.8 | 98 |
| 250 hosts: busy, % | 66 | 74 | 81 |
| Hosts: stolen, % | 3.3 | 20 | 59 |
| Hosts: their peers stalled, % | 0.6 | 6.3 | 37 |
| Hosts: clients' CPU, ms/s | 435 | 704 | 943 |

**A peer's second.** Means, in ms unless marked. Stalled is when a timer was over 10 ms late. Waiting is what the four before it leave, though they can overlap: the peer waits for packets. The wait for a core is summed over its threads. Clients took 3.28 ms of CPU for a request, with their watches and the recording.

|  | Peers | Computing | Sending | On disk | Stalled | Waiting | For a core | Sync waits | Packets | Sent, kB | Copies, kB | Written, kB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Every peer | 39448 | 21 | 15 | 49 | 25 | 890 | 152 | 5.8 | 88 | 48 | 1.9 | 104 |
| Voters, up to the 90% | 17233 | 33 | 19 | 96 | 45 | 806 | 244 | 11 | 102 | 50 | 3.0 | 191 |
| Voters, the busiest 10% | 1915 | 88 | 112 | 110 | 51 | 639 | 344 | 14 | 740 | 502 | 11 | 246 |
| Coordinators | 1764 | 83 | 75 | 86 | 34 | 722 | 286 | 13 | 749 | 489 | 7.7 | 228 |
| With no vote | 20300 | 4.1 | 2.1 | 2.5 | 5.5 | 986 | 55 | 0.4 | 13 | 3.7 | 0.0 | 17 |

**The slowest arcs.** First those that left 1% unanswered, then by the p99 wait. trace.txt has each one's terms, epochs and errors. Busy arcs follow.

| Arc | Requests/s | Unanswered | p50 ms | p99 ms | Queue, p99 | Rounds, p99 | New terms | Why |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 0111011000\* | 50 | 161 | 303 | 1210 | 520 | 743 | 0 | handoff (1) |
| 0010001111\* | 43 | 130 | 242 | 927 | 184 | 543 | 3 | fault (terms whose coordinator was down or silent: 1) |
| 0101101110\* | 87 | 187 | 246 | 1095 | 903 | 325 | 0 | nothing stands out |
| 1010000101\* | 55 | 116 | 280 | 4129 | 2964 | 3166 | 3 | fault (terms whose coordinator was down or silent: 1); starved host (stalled for 28% of the time; 33% of host 20's time was stolen) |
| 0101001111\* | 45 | 91 | 253 | 507 | 262 | 422 | 0 | nothing stands out |
| 0011000011\* | 200 | 61 | 272 | 1446 | 1193 | 345 | 0 | load (200 requests a second, where 48 is usual); handoff (2) |
| 1010100000\* | 276 | 12 | 491 | 1414 | 573 | 1014 | 0 | load (276 requests a second, where 48 is usual); starved host (stalled for 11% of the time); handoff (1) |
| 0000001110\* | 179 | 1 | 407 | 1359 | 967 | 979 | 0 | load (179 requests a second, where 48 is usual); starved host (stalled for 10% of the time); handoff (1) |
| 1001101001\* | 155 | 1 | 285 | 1242 | 734 | 863 | 3 | load (155 requests a second, where 48 is usual); starved host (stalled for 19% of the time; 33% of host 131's time was stolen) |
| 1010010000\* | 563 | 9 | 295 | 1144 | 592 | 994 | 1 | load (563 requests a second, where 48 is usual) |

**The slowest hosts.** By the p99 wait of the requests that they coordinated. In the simulator, each peer is a host.

| Host | p99 ms | Busy, % | Stolen, % | Stalled, % | Why |
|---|--:|--:|--:|--:|---|
| 249 | 8253 | 56 | 35 | 28 | starved host (stalled for 28% of the time; 35% of host 249's time was stolen); fault (in 0010000000\*, which it coordinated; in 0110011111\*, which it coordinated) |
| 190 | 5088 | 79 | 11 | 14 | starved host (stalled for 14% of the time; host 190's cores were 90% taken) |
| 131 | 4531 | 54 | 33 | 10 | starved host (stalled for 10% of the time; 33% of host 131's time was stolen); fault (in 0100111100\*, which it coordinated); load (it coordinated 1001101001\*, with 155 requests a second) |
| 170 | 4448 | 64 | 22 | 9.0 | slow disk (a sync takes 53 ms); full uplink (92% busy, with a backlog of 24 ms); starved host (22% of host 170's time was stolen; host 170's cores were 86% taken); fault (in 0000010011\*, which it coordinated; in 0001000001\*, which it coordinated) |
| 178 | 0 | 36 | 59 | 37 | starved host (stalled for 37% of the time; 59% of host 178's time was stolen) |

## Why the last were last

- **Hosts 178 and 205 lost about 60% of their CPU, and others' tunnels to them fell silent.** They answered about 2% of their own apps' requests from the calm until the healing or later, and host 19 under a tenth from the cut on. That is a fault which the scenario lacks, and it counts in every figure above.
  The first two had 12,000 of the storm's 12,370 unanswered requests. That leaves the slowest 1% only a third of its room, so the p99 is about the others' p99.7. The median host's own p99 of answered writes was 1,150 to 1,230 ms in its logs.
- **Those hosts probably explain the stuck keys and the barred peers.** Hosts 19 and 205 failed their own read-back, while the median host answered all of its. Four of the five barred peers that the report lists ran on host 178, and the fifth on 205. Neither list was traced whole.
- **The healing fills packed hosts.** A peer's traffic doubles or more, hosts reach 85% and peers stall. The hot account's coordinator needs 165 ms/s in the calm, and no peer on a full host got over 180. The same build on half as many hosts again kept `serves` and `settles`. [The burst](burst-after-a-cut.md) has no single cause.
- **Something grows with the ring, and is not traced.** In the calm a peer sent 51 kB/s, against 32 to 41 among 10,240. After the traffic had ended it still sent 101 kB/s and took 27 ms/s, against 12 to 15 and 11 to 13. The median host stayed over 80% busy for the whole minute after the healing.
  So at 1,024 arcs the overload may feed itself. Every entry hears of every change of coordinator, and there were 74 a second around the healing, against 9 to 15 among 10,240. But simulated posts took only 1.2 kB/s in the calm, so that is a guess. The unreachable hosts are another.
- **A ring this large starts slowly.** Its hosts were over 80% busy for 30 s, and it changed term 2,934 times in its first 40. The whole target's warm-up of 40 s would not have been enough.
