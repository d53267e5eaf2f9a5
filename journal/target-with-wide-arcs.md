# The target on 2,560 peers, with wide arcs

**The goal is missed.** It was 99.99% of the storm's writes answered, hot keys included, with a p99 under 1,200 ms. The last run answered 98.5%, and 84% of the hot keys', so its p99 is infinite. No judged run lost a write or gave a wrong answer.
What stands in the way is that one home's uplink and one thread carry a whole wide arc, and that an arc which has fallen behind stays there.

## The questions, each written before its runs

1. Version 0.5 leaves 2.7% of the target's storm unanswered on 2,560 peers, and over half of its hot keys' writes. Do wide arcs, one beat, the signer's word and slow refills answer 99.99% of them? And where does the time then go?
   One machine cannot say. It holds 320 real peers, which are 8 wide arcs, so every hot key shares an arc with another, and the hot streams are three quarters of all writes.
   2,560 peers at about 50 ms of CPU a second need 128 cores, their clients 55, and each host's tunnel about one more. 64 hosts of 8 cores leave room for hosts that lose half of their CPU to other tenants.
2. The second run answered 94%, where the prototypes had once answered all but 2 writes. It had another seed, and hosts that lost twice as much CPU. Is the code worse than its prototypes, or was their one run lucky? Only the two builds in turn, on the same hosts and seed, can say.
3. Several fixes came from those runs. What does the code then do through the whole scenario, on a seed that nobody has seen?

## Every run

Hosts are 8-core EPYC VMs with 1,500-byte packets, and 80 ms, 10 ms of jitter and 1% loss between any two. Tunnels use the same cores, and speeds vary between hosts and runs. Runs 3 and 4 shared their hosts, and each other had its own. In all they took 294 core-hours.

    ringlab host scenarios/target-280s.json --seed S --peers 2560 --client-rate 300 --real-network --result-size 700KB --hosts … --index I --start T --data DIR --out DIR
    ringlab merge results --out out/target

| In the storm | 1 | 2 | 3 | 4 | **5** |
|---|---|---|---|---|---|
| Build | 0c038f36 | f73a01b6, and the fix of MS90 | 22a3c5a3 | the prototypes | **0445811f** |
| Seed | 8101 | 8102 | 8102 | 8102 | 8103 |
| Ran until | about 80 s | the end | 107 s | 107 s | the end |
| Ordinary writes answered | 16% | 94.0% | 99.73% | 93.5% | **98.5%** |
| Their p50; p99, ms | infinite | 536; infinite | 390; 2,020 | 536; infinite | **398; infinite** |
| Hot keys' writes answered | 1% | 74% | 96% | 76% | **84%** |
| Payments with histories answered | 1% | 86% | 98.6% | 78% | **98.3%** |
| Reads' p50; p99, ms | infinite | 290; infinite | 253; 1,184 | 279; infinite | **248; 2,719** |
| A peer's CPU, ms/s; sent, kB/s | 105; 589 | 59; 152 | 52; 139 | 73; 183 | **51; 140** |
| CPU that hosts lost, %: half; 90%; last | 5; 8; 23 | 9; 49; 55 | 12; 26; 44 | 9; 27; 36 | 10; 33; 51 |

- **Run 1 was the lab's fault** ([MS90](bugs/MS90-a-hosts-disk-capped-declared-data.md)): homes offered 7.5 GB, not 20. It still shows a real fault. In a nearly full ring every arc [split for room](wide-arcs.md) within seconds of the others, most of them twice, and the ring collapsed under the copies and the extra rounds. That has no test yet.
- **Runs 2 and 3** differ by [BT1](one-beat.md), a longer hold after a change of coordinator, and their hosts. They do not say which mattered.
- **Runs 3 and 4** answer the second question: the code is no worse than its prototypes, whose good run had a kind seed or kind hosts. The prototypes' lab still had MS90, which may have changed who was seated.
- **Runs 3 and 5** differ in seed, hosts and code, so they do not show whether the last fixes helped or hurt.

| Through the rest of the scenario | Version 0.5, on seed 1 | Run 2 | Run 5 |
|---|---|---|---|
| Writes answered in the refill | 95.8% | 98.1% | 99.4% |
| Servable requests answered in the cut | 68% | 76% | 83% |
| Writes answered from 10 to 60 s after it | 72% | 89% | 89% |
| The last failure after the healing, s | 65 | 65 | 65, which is the end of the traffic |
| Settled after the storm; the cut, s | 75; 72 | 56; 67 | 80; 60 |
| Broken | `serves`, `no_stuck_keys`, `settles`, `seated_copies` | `serves`, `settles`, `refusals_on_time` | the same as run 2 |

The checker judged a quarter of the keys and half of the saved writes. The examples of late refusals that it printed all came while the host did not run their client.

## Run 5

### Where the time went: storm, 40 to 100 s

**The wait, beside the limit.** An unanswered request waits for ever. The limit is by arithmetic, with round trips of 85 ms and syncs of 10. A write takes three trips and two syncs, and a read two trips. A first contact takes two trips more, and sets the p99's limit where over 1% of requests are such.

| Requests | Offered | Answered | p50 ms | p99 ms | Limit, ms |
|---|--:|--:|--:|--:|--:|
| All ordinary writes | 96088 | 98.482% | 398 | ∞ | 445 |
| … of running clients | 85454 | 98.445% | 383 | ∞ | 275 |
| … of first contacts | 10634 | 98.777% | 766 | ∞ | 445 |
| All ordinary reads | 461181 | 99.33% | 248 | 2719 | 340 |
| Writes, histories | 12456 | 98.314% | 693 | ∞ | 275 |
| Reads, histories | 40530 | 96.866% | 284 | ∞ | 170 |
| Writes, hot | 19653 | 83.87% | 707 | ∞ | 275 |
| Reads, hot | 69838 | 93.197% | 290 | ∞ | 170 |

**Each phase.** Mean ms, of a sample of the answered requests. Typical is the middle tenth. The last three phases are in the arc that answered last. The way there and back has handshakes and resends, and all of a read's time in the arc.

| Requests |  | Sampled | All | Before the client took it | Finding the arc | Earlier attempts | Other arcs, locks | Wrong or silent voters | There and back | Queue | Rounds |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A write's limit |  |  | 275 | 0 | 0 | 0 | 0 | 0 | 85 | 0 | 190 |
| Writes, ordinary | typical | 10464 | 379 | 2.5 | 1.1 | 0 | 0 | 0.3 | 102 | 37 | 237 |
|  | slowest 1% |  | 3367 | 2.5 | 488 | 170 | 101 | 354 | 299 | 693 | 1260 |
| Writes, ordinary, first contact | typical | 689 | 590 | 2.7 | 214 | 0 | 0 | 0 | 104 | 35 | 234 |
|  | slowest 1% |  | 3746 | 1.9 | 958 | 0 | 0 | 549 | 485 | 441 | 1311 |
| Writes, ordinary, web page | typical | 622 | 945 | 1.9 | 543 | 0 | 11 | 0 | 122 | 28 | 239 |
|  | slowest 1% |  | 3271 | 10 | 805 | 0 | 64 | 648 | 162 | 294 | 1288 |
| Writes, histories | typical | 1362 | 650 | 5.1 | 15 | 0 | 234 | 0 | 104 | 52 | 240 |
|  | slowest 1% |  | 3865 | 2.9 | 92 | 1729 | 305 | 250 | 203 | 824 | 459 |
| Writes, histories, first contact | typical | 141 | 996 | 5.3 | 439 | 0 | 67 | 0 | 135 | 52 | 299 |
|  | slowest 1% |  | 3346 | 1.5 | 208 | 2274 | 0 | 0 | 144 | 428 | 290 |
| Writes, hot | typical | 1765 | 613 | 14 | 2.9 | 0 | 113 | 0 | 114 | 34 | 334 |
|  | slowest 1% |  | 4176 | 3.4 | 3245 | 0 | 404 | 0 | 114 | 49 | 360 |
| Writes, hot, first contact | typical | 193 | 955 | 3.6 | 405 | 0 | 135 | 0 | 110 | 26 | 274 |
|  | slowest 1% |  | 4896 | 3.0 | 481 | 0 | 365 | 0 | 102 | 3289 | 656 |
| Reads, ordinary | typical | 6366 | 240 | 1.1 | 0.5 | 0 | 0 | 0 | 238 | 0 | 0 |
|  | slowest 1% |  | 2210 | 2.4 | 86 | 0 | 0 | 176 | 1945 | 0 | 0 |
| Reads, ordinary, first contact | typical | 422 | 371 | 3.1 | 0 | 0 | 0 | 4.3 | 363 | 0 | 0 |
|  | slowest 1% |  | 1500 | 1.2 | 0 | 0 | 0 | 511 | 988 | 0 | 0 |
| Reads, ordinary, web page | typical | 330 | 732 | 1.8 | 0.1 | 0 | 0 | 9.3 | 720 | 0 | 0 |
|  | slowest 1% |  | 1975 | 1.8 | 0 | 0 | 0 | 731 | 1242 | 0 | 0 |
| Reads, histories | typical | 624 | 256 | 1.9 | 0.2 | 0 | 0 | 0 | 254 | 0 | 0 |
|  | slowest 1% |  | 3965 | 0.6 | 0 | 0 | 544 | 0 | 3279 | 4.0 | 138 |
| Reads, hot | typical | 860 | 277 | 2.4 | 11 | 0 | 0 | 0 | 264 | 0 | 0 |
|  | slowest 1% |  | 1297 | 1.3 | 8.3 | 0 | 0 | 0 | 1288 | 0 | 0 |

**Half, 90% and the last.** An arc's wait is from its coordinator's taking a write to the receipt.

|  | Half | 90% | Last |
|---|--:|--:|--:|
| 64 arcs: requests a second | 224 | 327 | 948 |
| Arcs: typical wait, ms | 255 | 341 | 420 |
| Arcs: p99 wait, ms | 629 | 1696 | 5870 |
| Arcs: unanswered requests | 19 | 212 | 9251 |
| Arcs: new terms | 0 | 2.0 | 4.0 |
| Arcs: handoffs | 0 | 1.0 | 1.0 |
| Voters: CPU, ms/s | 80 | 156 | 536 |
| Voters: a sync's wait, ms | 6.2 | 26 | 4512 |
| Voters: uplink busy, % | 1.1 | 19 | 86 |
| 64 hosts: busy, % | 43 | 52 | 65 |
| Hosts: stolen, % | 10 | 33 | 51 |
| Hosts: their peers stalled, % | 0.1 | 3.6 | 27 |
| Hosts: clients' CPU, ms/s | 645 | 962 | 1118 |

**A peer's second.** Means, in ms unless marked. Stalled is when a timer was over 10 ms late. Waiting is what the four before it leave, though they can overlap: the peer waits for packets. The wait for a core is summed over its threads. Clients took 3.96 ms of CPU for a request, with their watches and the recording.

|  | Peers | Computing | Sending | On disk | Stalled | Waiting | For a core | Sync waits | Packets | Sent, kB | Copies, kB | Written, kB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Every peer | 2526 | 51 | 29 | 75 | 13 | 832 | 89 | 13 | 192 | 140 | 0.5 | 419 |
| Voters, up to the 90% | 1080 | 81 | 39 | 147 | 19 | 713 | 137 | 26 | 178 | 103 | 0.9 | 753 |
| Voters, the busiest 10% | 121 | 243 | 240 | 203 | 70 | 244 | 266 | 30 | 2257 | 2009 | 1.5 | 878 |
| Coordinators | 85 | 257 | 284 | 146 | 28 | 286 | 205 | 26 | 2956 | 2671 | 1.2 | 714 |
| With no vote | 1325 | 8.5 | 1.8 | 3.5 | 3.5 | 983 | 33 | 0.4 | 17 | 3.0 | 0 | 103 |

**The slowest arcs.** First those that left 1% unanswered, then by the p99 wait. trace.txt has each one's terms, epochs and errors. Busy arcs follow.

| Arc | Requests/s | Unanswered | p50 ms | p99 ms | Queue, p99 | Rounds, p99 | New terms | Why |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 110101\* | 696 | 9251 | 334 | 5870 | 4370 | 2644 | 2 | fault (terms whose coordinator was down or silent: 1); load (696 requests a second, where 224 is usual); starved host (stalled for 35% of the time; 30% of host 52's time was stolen); full uplink (85% busy, with a backlog of 50 ms); handoff (1) |
| 101100\* | 290 | 1061 | 420 | 4538 | 3257 | 2310 | 4 | fault (terms whose coordinator was down or silent: 1); starved host (stalled for 13% of the time; 33% of host 10's time was stolen); full uplink (85% busy, with a backlog of 108 ms); handoff (1) |
| 000000\* | 230 | 757 | 378 | 5087 | 2909 | 2993 | 2 | fault (terms whose coordinator was down or silent: 1); full uplink (83% busy, with a backlog of 96 ms); starved host (24% of host 48's time was stolen); handoff (1) |
| 011111\* | 410 | 723 | 269 | 1506 | 1240 | 342 | 0 | another arc (721 unanswered requests may have met its locks) |
| 111001\* | 294 | 318 | 282 | 1507 | 1240 | 382 | 0 | another arc (311 unanswered requests may have met its locks); handoff (1) |
| 100101\* | 948 | 32 | 379 | 1499 | 355 | 1297 | 0 | load (948 requests a second, where 224 is usual); handoff (1) |

**The slowest hosts.** By the p99 wait of the requests that they coordinated. In the simulator, each peer is a host.

| Host | p99 ms | Busy, % | Stolen, % | Stalled, % | Why |
|---|--:|--:|--:|--:|---|
| 21 | 8714 | 37 | 11 | 0.0 | full uplink (83% busy, with a backlog of 235 ms); fault (in 000000\*, which it coordinated) |
| 23 | 6198 | 48 | 7.9 | 0.2 | full uplink (67% busy, with a backlog of 52 ms); load (it coordinated 110101\*, with 696 requests a second) |
| 48 | 5608 | 35 | 24 | 1.5 | full uplink (68% busy, with a backlog of 124 ms); starved host (24% of host 48's time was stolen); fault (in 000000\*, which it coordinated; in 101100\*, which it coordinated) |
| 57 | 5245 | 43 | 15 | 0.3 | full uplink (85% busy, with a backlog of 48 ms); fault (in 000000\*, which it coordinated); load (it coordinated 110101\*, with 696 requests a second) |
| 39 | 0 | 65 | 27 | 27 | starved host (stalled for 27% of the time; 27% of host 39's time was stolen) |

### Where the time went: calm, 0 to 40 s

**The wait, beside the limit.** An unanswered request waits for ever. The limit is by arithmetic, with round trips of 85 ms and syncs of 10. A write takes three trips and two syncs, and a read two trips. A first contact takes two trips more, and sets the p99's limit where over 1% of requests are such.

| Requests | Offered | Answered | p50 ms | p99 ms | Limit, ms |
|---|--:|--:|--:|--:|--:|
| All ordinary writes | 64017 | 98.109% | 414 | ∞ | 445 |
| … of running clients | 56936 | 98.059% | 398 | ∞ | 275 |
| … of first contacts | 7081 | 98.517% | 812 | ∞ | 445 |
| All ordinary reads | 307952 | 99.407% | 253 | 3588 | 340 |
| Writes, histories | 8480 | 95.966% | 781 | ∞ | 275 |
| Reads, histories | 27004 | 95.463% | 308 | ∞ | 170 |
| Writes, hot | 13127 | 96.465% | 796 | ∞ | 275 |
| Reads, hot | 47197 | 97.512% | 320 | ∞ | 170 |

**Each phase.** Mean ms, of a sample of the answered requests. Typical is the middle tenth. The last three phases are in the arc that answered last. The way there and back has handshakes and resends, and all of a read's time in the arc.

| Requests |  | Sampled | All | Before the client took it | Finding the arc | Earlier attempts | Other arcs, locks | Wrong or silent voters | There and back | Queue | Rounds |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A write's limit |  |  | 275 | 0 | 0 | 0 | 0 | 0 | 85 | 0 | 190 |
| Writes, ordinary | typical | 6875 | 392 | 3.0 | 1.5 | 0 | 0 | 0.1 | 104 | 38 | 246 |
|  | slowest 1% |  | 4222 | 497 | 673 | 68 | 77 | 419 | 1372 | 484 | 630 |
| Writes, ordinary, first contact | typical | 464 | 622 | 3.6 | 214 | 0 | 0 | 0 | 109 | 43 | 253 |
|  | slowest 1% |  | 4280 | 39 | 1315 | 0 | 383 | 1182 | 795 | 67 | 499 |
| Writes, ordinary, web page | typical | 396 | 996 | 6.0 | 585 | 0 | 14 | 0 | 132 | 29 | 230 |
|  | slowest 1% |  | 4435 | 149 | 2056 | 0 | 0 | 881 | 170 | 8.8 | 1172 |
| Writes, histories | typical | 904 | 748 | 4.4 | 49 | 0 | 265 | 0 | 97 | 73 | 259 |
|  | slowest 1% |  | 4549 | 5.2 | 1026 | 874 | 319 | 477 | 235 | 648 | 966 |
| Writes, histories, first contact | typical | 118 | 1112 | 4.3 | 481 | 0 | 97 | 0 | 154 | 104 | 272 |
|  | slowest 1% |  | 4136 | 12 | 318 | 1076 | 0 | 0 | 1276 | 876 | 578 |
| Writes, hot | typical | 1421 | 753 | 6.4 | 3.3 | 0 | 275 | 0 | 108 | 41 | 319 |
|  | slowest 1% |  | 4276 | 5.5 | 470 | 137 | 423 | 0 | 395 | 2162 | 683 |
| Writes, hot, first contact | typical | 185 | 1076 | 8.6 | 352 | 0 | 236 | 0 | 124 | 53 | 302 |
|  | slowest 1% |  | 4532 | 6.0 | 308 | 0 | 200 | 0 | 1930 | 1402 | 686 |
| Reads, ordinary | typical | 4222 | 246 | 1.3 | 0.7 | 0 | 0 | 0.3 | 244 | 0 | 0 |
|  | slowest 1% |  | 3675 | 426 | 316 | 0 | 0 | 214 | 2719 | 0 | 0 |
| Reads, ordinary, first contact | typical | 270 | 404 | 3.1 | 7.7 | 0 | 0 | 76 | 317 | 0 | 0 |
|  | slowest 1% |  | 3765 | 494 | 0 | 0 | 0 | 628 | 2643 | 0 | 0 |
| Reads, ordinary, web page | typical | 253 | 792 | 2.6 | 0 | 0 | 0 | 111 | 679 | 0 | 0 |
|  | slowest 1% |  | 2836 | 211 | 0 | 0 | 0 | 1043 | 1582 | 0 | 0 |
| Reads, histories | typical | 390 | 276 | 3.0 | 0.3 | 0 | 0 | 0 | 273 | 0 | 0 |
|  | slowest 1% |  | 4766 | 0.8 | 0 | 0 | 0 | 0 | 4766 | 0 | 0 |
| Reads, hot | typical | 705 | 310 | 2.1 | 12 | 0 | 0 | 0 | 296 | 0 | 0 |
|  | slowest 1% |  | 3743 | 0.5 | 8.5 | 0 | 0 | 0 | 3734 | 0 | 0 |

**Half, 90% and the last.** An arc's wait is from its coordinator's taking a write to the receipt.

|  | Half | 90% | Last |
|---|--:|--:|--:|
| 64 arcs: requests a second | 220 | 337 | 950 |
| Arcs: typical wait, ms | 268 | 392 | 1029 |
| Arcs: p99 wait, ms | 786 | 2752 | 9226 |
| Arcs: unanswered requests | 27 | 178 | 1689 |
| Arcs: new terms | 0 | 2.0 | 2.0 |
| Voters: CPU, ms/s | 80 | 152 | 562 |
| Voters: a sync's wait, ms | 7.7 | 36 | 1924 |
| Voters: uplink busy, % | 1.3 | 19 | 76 |
| 64 hosts: busy, % | 43 | 51 | 62 |
| Hosts: stolen, % | 14 | 34 | 52 |
| Hosts: their peers stalled, % | 0.2 | 4.1 | 29 |
| Hosts: clients' CPU, ms/s | 692 | 1010 | 1163 |

**A peer's second.** Means, in ms unless marked. Stalled is when a timer was over 10 ms late. Waiting is what the four before it leave, though they can overlap: the peer waits for packets. The wait for a core is summed over its threads. Clients took 4.17 ms of CPU for a request, with their watches and the recording.

|  | Peers | Computing | Sending | On disk | Stalled | Waiting | For a core | Sync waits | Packets | Sent, kB | Copies, kB | Written, kB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Every peer | 2558 | 49 | 29 | 78 | 17 | 827 | 100 | 12 | 183 | 142 | 0.0 | 325 |
| Voters, up to the 90% | 1074 | 81 | 40 | 157 | 25 | 697 | 157 | 26 | 170 | 108 | 0.0 | 617 |
| Voters, the busiest 10% | 120 | 240 | 233 | 217 | 81 | 229 | 302 | 29 | 2228 | 2015 | 0.0 | 723 |
| Coordinators | 84 | 254 | 273 | 178 | 58 | 236 | 263 | 25 | 2955 | 2713 | 0.0 | 605 |
| With no vote | 1364 | 7.7 | 1.8 | 3.7 | 5.0 | 982 | 36 | 0.2 | 12 | 3.8 | 0 | 60 |

**The slowest arcs.** First those that left 1% unanswered, then by the p99 wait. trace.txt has each one's terms, epochs and errors. Busy arcs follow.

| Arc | Requests/s | Unanswered | p50 ms | p99 ms | Queue, p99 | Rounds, p99 | New terms | Why |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 101110\* | 241 | 894 | 1029 | 9226 | 7772 | 3125 | 2 | starved host (stalled for 19% of the time; 44% of host 61's time was stolen); full uplink (88% busy, with a backlog of 473 ms) |
| 110101\* | 771 | 1689 | 339 | 3546 | 2791 | 2165 | 1 | fault (terms whose coordinator was down or silent: 1); load (771 requests a second, where 218 is usual); starved host (stalled for 16% of the time; 17% of host 23's time was stolen) |
| 011111\* | 455 | 670 | 516 | 2040 | 1377 | 951 | 2 | starved host (stalled for 30% of the time; 20% of host 2's time was stolen); full uplink (92% busy, with a backlog of 14 ms) |
| 101100\* | 274 | 373 | 499 | 6469 | 5476 | 1776 | 2 | fault (terms whose coordinator was down or silent: 1); full uplink (83% busy, with a backlog of 59 ms); starved host (32% of host 10's time was stolen) |
| 101111\* | 177 | 219 | 253 | 407 | 160 | 287 | 0 | starved host (17% of host 29's time was stolen) |
| 100101\* | 950 | 106 | 596 | 2251 | 702 | 1823 | 0 | load (950 requests a second, where 218 is usual); full uplink (67% busy, with a backlog of 24 ms) |

**The slowest hosts.** By the p99 wait of the requests that they coordinated. In the simulator, each peer is a host.

| Host | p99 ms | Busy, % | Stolen, % | Stalled, % | Why |
|---|--:|--:|--:|--:|---|
| 18 | 12216 | 40 | 13 | 0.1 | full uplink (88% busy, with a backlog of 2043 ms) |
| 25 | 10107 | 34 | 52 | 23 | starved host (stalled for 23% of the time; 52% of host 25's time was stolen) |
| 61 | 9825 | 39 | 44 | 3.1 | full uplink (35% busy, with a backlog of 84 ms); starved host (44% of host 61's time was stolen) |
| 48 | 6669 | 39 | 14 | 0.2 | full uplink (83% busy, with a backlog of 73 ms); fault (in 101100\*, which it coordinated) |
| 39 | 4900 | 62 | 31 | 29 | starved host (stalled for 29% of the time; 31% of host 39's time was stolen); fault (in 111000\*, which it coordinated; in 111101\*, which it coordinated) |

## Why the last were last

- **A coordinator sends 21 Mbit/s on average, and other voters under 1.** Only a seventh of the homes have fibre and accept connections. When such a coordinator dies or stalls, the role can fall to a line that cannot carry the arc. All three of the worst arcs had changed their coordinator, and show an uplink that was over 80% busy.
- **A busy arc does not come back.** Arc 110101\* began to fail at 73 s, and had a new coordinator at 78 s and again at 84 s. Its requests went on failing until 110 s. After the cut it was still failing when the traffic ended, and so were transfers between it and sound arcs.
- **Locks spread it.** The fourth and fifth arcs were well, and nearly all of their failures may have met another arc's locks.
- **In a typical write nothing stands out.** It takes 379 ms against a limit of 275: 47 more in rounds, 37 waiting for the beat, and 17 on the way. A first contact adds 214 ms to find its arc, and a page 543.

Machines mostly waited, but for coordinators. So the next changes are to coordination: spread a coordinator's sending among its voters, and end the feedback of overload. First contacts come after those.

## Each change's own gain

No run here had one change alone. Each was measured on one machine, mostly in the simulator.

| Change | Alone | Cost |
|---|---|---|
| [Wide arcs](wide-arcs.md) | a real peer's CPU from about 47 to 30 ms/s, in a prototype | four times the load on a coordinator |
| [One beat](one-beat.md) | 41% fewer blocks, 21% fewer packets and 34% fewer checks | 16 ms at the median |
| [Timer slack](timer-slack.md) | 33.7 to 31.4 ms/s, in one noisy run | its effect on throughput is not settled |
| [The signer's word](signers-word.md) | 88 to 40 kB a transfer; a cable arc's knee from 40 to 200 a second | half a round trip |
| [Compressed blocks](compressed-blocks.md) | 0.5% of the bytes | |
| [Trickling](trickle.md) | the refill's writes from 98.95% answered to all | a standby fills in half an hour |
| [A probe in one trip](life-before-a-transfer.md) | an idle client's transfer from 568 to 368 ms | a payer can be locked for an arc that died in the last 10 s |

[Together](beside-version-0.5.md), on 320 real peers with even traffic, they take 44 to 47% of version 0.5's CPU.

## Wrong guesses

- That one good run of the prototypes was the design's figure. On another seed they answered 93.5%.
- That a lab run which fits in the simulator fits on hosts. Only real peers look at a real disk.
