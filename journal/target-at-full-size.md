# The target, on the way to 40,000 peers

**40,000 real peers ran three times, at a quarter of the load, and missed the goal.** In the last run the storm's writes had a p99 of 1,387 ms, with 99.96% answered. The goal is 700 with 99.99% at the whole load, and the limit about 445.
That ring served badly for 40 s after its cut healed, and a sixth of its arcs settled late. The one try of the whole `target.json` was overloaded from its short warm-up on, answered 87% of the storm's writes, and was stopped.
No run showed a lost write. One reply in run 3 was wrong, by a [bug that is now fixed](bugs/PY1-a-probes-yes-was-taken-for-a-vote.md). [Smaller rings](breaking-points.md) ran at the whole load and beyond.

## The questions, each written before its runs

1. 40,000 peers are 160 to each of 250 hosts. The [last ring that was packed so](target-with-carriers.md#what-fits-at-156-peers-a-host) failed for a minute after its cut, but lacked the quieter healing, and had twice the whole target's warm-up.
   Does the present build come up and take its preload in 40 s, and what fills its hosts as the cut heals?
   One machine has neither the tunnels' cost nor other tenants. 16 hosts will do: with fewer, one slow host would hold over a tenth of every cohort.
2. That run broke `serves` after the cut, on hosts that the healing filled. With fewer dials in a cut, quicker relief of a starved coordinator and cheaper first contacts, does the same ring keep every promise?
   The simulator's cores cannot show the tunnels or the hosts' scheduler, which is what starved the coordinator.
3. It did, by the [corrected check](#the-check-of-serves-changed). What grows with the ring: the entries' table, lookups, the largest app's links, and the hot keys at the rate that a quarter load gives them among 40,000? Does `target-280s` keep every promise on 10,240 peers in 256 arcs?
   That needs 64 hosts, which are 50 to 65% busy at 160 peers each.
4. The storm was answered whole, but the hot account's arc broke `serves` after the cut. Its role had gone from a fibre line to a cable one on a false reading, which is now forbidden. Does the same ring keep every promise, on a new seed?
   The false readings could not be made on one machine, and 16 hosts do not have the hot keys' weight. No larger ring is tried before this one.
5. It did worse, on slower hosts, which the healing took to 84% busy. Is it full hosts that break `serves`, or the ring's size? If the former, the same build and load keep every promise on hosts that stay under 70%.
   That takes 96 hosts. 40,000 peers are tried only if this passes.
6. `serves` and `settles` held there. So: how does the main job run on 40,000 peers in 1,024 arcs? Does anything that 256 arcs did not show appear in the start, the storm or the cut?
   It needs 250 hosts, which must be packed as in runs 3 and 4, so we expect the healing to fill them. The whole of `target.json` would take over 500 core-hours and 469 are left, so it is `target-280s`.
7. The entries' table was what grew, and is now bounded. Peers pace themselves through a healing, roles move less, and a transfer is a trip shorter. Does the packing of runs 3 and 4 now keep every promise?
   And does the whole of `target.json` run on many hosts at all, with its warm-up of 40 s and the stewards' recovery, which the simulator lacks? 10,240 peers on 64 hosts are the step below 40,000.
8. Run 7 answered its whole storm, but still broke `serves` and `settles` in a few arcs. The causes were found: the refill's copies filled the hosts, and roles passed twice within seconds. Their fixes have only been simulated.
   So the step below has not passed, and by our own rule we should stay on it. There is time for one more run, and this release has no figure at full size, so we go up.
   How does the whole of `target.json` run on 40,000 peers, and is the table's cost now bounded there? It needs 250 hosts. Six more are started, so that those which lose most CPU in a trial of 10 s can be left out.

9. Run 8 was overloaded from its warm-up on, and five hosts dropped off the network, so it was stopped after its storm. Was that the 40 s of warm-up and those hosts, or is this build worse at size than run 6's?
   `target-280s`, as in run 6, runs on the same hosts without the eight that others could not reach.

## Every run

Hosts are 8-core VMs with 1,500-byte packets, and 80 ms, 10 ms of jitter and 1% loss between any two. Tunnels take about one of the same cores, and speeds vary between hosts and runs. Each run but the last had its own hosts, which first wrote once to 16 GiB of their memory. Runs 1 to 6 took 760 core-hours, and runs 7 to 9 about 800.

    ringlab host scenarios/target-280s.json --seed S --peers N --load 0.25 --client-rate 300 --real-network --fit-threads --result-size 900KB --hosts … --index I --start T --data DIR --out DIR
    ringlab merge results --out out/target

Runs 1 and 2 took their scenario from `experiments/packed/scenario.sh 2560`. **Every run had a quarter of the load,** hot keys included.

| | 1 | 2 | 3 | 4 | 5 | **6** |
|---|---|---|---|---|---|---|
| Build; seed | 68f048a2; 8301 | d23c342a; 8302 | 521db383; 8303 | e8c6d747; 8304 | e8c6d747; 8305 | **e8c6d747; 8306** |
| Peers; hosts | 2,560; 16 | the same | 10,240; 64 | the same | 10,240; 96 | **40,000; 250** |
| The storm's ordinary writes answered | all | 99.90% | all | 99.81% | all | **99.33%** |
| Their p50; p99, ms | 340; 862 | 368; 1,625 | 347; 829 | 390; 1,562 | 354; 1,030 | **390; 2,773** |
| First contacts' p99 | 1,072 | 2,020 | 1,051 | 1,866 | 1,184 | **2,943** |
| Reads' p99 | 558 | 751 | 515 | 766 | 628 | **1,360** |
| Hot keys' writes: p99 | 1,184 | 2,414 | 1,072 | infinite; 92.6% | 1,981 | **3,732** |
| Servable requests answered in the cut | 98.0% | 99.0% | 98.9% | 92.4% | 99.2% | **93.7%** |
| Writes answered in the healing's 10 s; the 50 after | 54%; 98.6% | 54%; 98.8% | 58%; 99.3% | 33%; 90.5% | 88%; 99.95% | **23%; 86.6%** |
| The last failure after the healing, s | 33 | 57 | 61 | 63 | 56 | **to the end** |
| Settled after the storm; the cut, s | 54; 29 | 39; 38 | 42; 58 | 42; 70 | 50; 52 | **80; 110, where the run ended** |
| A peer in the storm: CPU ms/s; packets; kB/s | 20; 72; 37 | 20; 66; 34 | 18; 64; 33 | 20; 72; 37 | 20; 68; 35 | **21; 88; 48** |
| A client's request, ms of CPU | 3.5 | 3.5 | 3.1 | 3.5 | 3.6 | **3.3** |
| The median host's busy share: storm; healing | 60; 86 | 53; 80 | 55; 84 | 60; 84 | 40; 65 | **66; 87** |
| CPU that hosts lost, %: half; 90%; last | 4; 20; 37 | 13; 33; 40 | 5; 25; 52 | 8; 31; 47 | 15; 34; 48 | **3; 20; 59** |
| Hosts that began late in the warm-up | 0 | 0 | 0 | 8 | 10 | **3** |
| Broken, besides those hosts' `no_crashes` | `serves` | none | `serves` | `serves`, `settles`, † | † | **see below** |

† `refusals_on_time`, for 11 and 3 requests. Those that the report lists were late while their host did not run the client.

- **Runs differ in hosts as well as code,** so none shows a change's own gain. Run 1's pages also paid a round trip that [only the lab charged](bugs/NE1-the-labs-pages-took-a-round-trip-more.md).
- **Run 3 was started twice.** The first time, 20 hosts refused to start, since the lab overrated their open files tenfold. That cost 35 core-hours, and has no result.
- Run 3's busiest ledger account was undecided: no order of its 6,366 requests was found or ruled out. Its record has one add that was said not to have found its account, which is PY1. The checker, which judges a sample, did not name it. The other runs' records have none.
- The checker judged three quarters of the keys in runs 1 and 2, a third in runs 3 and 5, and 8% in run 6. It added up the money of 99.4% of run 6's apps.

| | 7 | 8 | **9** |
|---|---|---|---|
| Scenario | `target` | `target`, stopped at 150 s | **`target-280s`** |
| Build; seed | 0d7aa314; 9201 | df392712; 9202 | **df392712; 9203** |
| Peers; hosts | 10,240; 64 | 40,000; 249 | **40,000; 241** |
| The storm's ordinary writes answered | all | 87.48% | **99.96%** |
| Their p50; p99, ms | 347; 1,010 | 1,072; infinite | **383; 1,387** |
| First contacts' p99 | 1,231 | infinite | **1,472** |
| Reads' p99 | 604 | infinite | **862** |
| Hot keys' writes: p99 | 1,531 | infinite; 45% | **1,562** |
| Servable requests answered in the cut | 98.5% | | **95.3%** |
| Writes answered in the healing's 10 s; the rest of that lull | 76%; 98.6% | | **16%; 90.6%** |
| The last failure after the healing, s | 72 | | **to the end** |
| Settled after the storm; the cut, s | 218; 64 | | **55; 85, where the run ended** |
| A peer in the storm: CPU ms/s; packets; kB/s | 18; 66; 33 | 24; 110; 58 | **20; 70; 33** |
| A client's request, ms of CPU | 3.0 | 4.0 | **3.5** |
| The median host's busy share: storm; healing | 55; 81 | 77 | **66; 86** |
| CPU that hosts lost, %: half; 90%; last | 9; 27; 47 | 4; 21; 70 | **5; 23; 45** |
| Keys that the checker judged | 50% | | **22%** |
| Broken | `serves` (22 of 90,629), `settles` (9 of 768) | see below | **see below** |

These three had `--steady-power` and a `--max-ops` of 1.5, 2 and 1 million, and result files of 1 to 1.7 MB.

- **Hosts were chosen.** Of 256, seven were left out of run 8: four could not be reached, and three lost over a fifth of their CPU in a trial. Eight more were left out of run 9, since others could not reach them during run 8. So run 9 had better hosts than a random draw, and 166 peers on each.
- **Real hosts flatter mobile devices.** With `--real-network` every path has the hosts' 80 ms, where the scenario gives a phone on a cell 180.
- One change came after run 9: a client that has been refused twice [pauses longer](bugs/TL1-contended-writes-stay-slow.md).

### The check of `serves` changed

It used to join requests from before an arc's own outage to those just after, and then blame the arc. That was corrected after run 1, and [reviewed](testers/changed-tests-eighth.md) by someone else.
Run 1 has 5 findings by the old check and 2 by the new. Runs 2 and 5 have none by the new, and would have 2 and 3 by the old.

[Run 6](first-run-of-40000.md), the first of 40,000, has its own table.

## Run 7: the whole timeline

The stewards' `recover --all` brought back the one arc that the loss took, in 58 s. Of the writes, 99.8% were answered in the refill, 97.4% in the loss, 99.4% in the recovery, and all after it.
The refill's copies began about 240 s in, and took the median host from 53% busy to 70%. No shorter run had shown them. They now [yield to late coordinators](upheaval.md), which no real run has tested.
Seven arcs counted as late after the storm. The five that were traced had settled, and then had a dispute of 4 s over their coordinator. One arc was late after the cut, and the recovered one after the loss.

## Run 8: too short a warm-up

The preload began while the ring was still starting. Hosts were over 80% busy for a minute, and the median one answered under 5% of its preload before the traffic began. The ring never got back under 76%.
Five hosts that lost most of their CPU dropped off the network, and others came and went. It broke `serves`, `watches_keep_up`, `refusals_on_time` and `no_false_blame`: 103 honest peers were barred, which on such hosts [is by design](what-grew-with-the-ring.md). Nothing was read back, so `saved_writes` was not checked.

Run 9 had 40 s more to warm up and lacked those hosts, and started well. So the build is no worse than run 6's, but we cannot tell which of the two causes mattered more. **The whole `target.json` has not run to its end on 40,000 peers.**

## Run 9

It broke `serves` (467 of 328,842), `settles` (178 of 2,048, all after the cut), `no_stuck_keys` (4,190 of 287,499) and `refusals_on_time` (23). `seated_copies` was undecided. The checks of data and answers held, and none of 106,813 requests to a minority was answered.

### Where the time went: storm, 40 to 100 s

**The wait, beside the limit.** An unanswered request waits for ever. The limit is by arithmetic, with round trips of 85 ms and syncs of 10. A write takes three trips and two syncs, and a read two trips. A first contact takes two trips more, and sets the p99's limit where over 1% of requests are such.

| Requests | Offered | Answered | p50 ms | p99 ms | Limit, ms |
|---|--:|--:|--:|--:|--:|
| All ordinary writes | 375304 | 99.962% | 383 | 1387 | 445 |
| … of running clients | 334733 | 99.959% | 375 | 1360 | 275 |
| … of first contacts | 40571 | 99.987% | 616 | 1472 | 445 |
| All ordinary reads | 1801512 | 99.994% | 248 | 862 | 340 |
| Writes, histories | 3187 | 99.968% | 515 | 1593 | 275 |
| Reads, histories | 10189 | 100% | 263 | 1030 | 170 |
| Writes, hot | 4956 | 99.979% | 680 | 1562 | 275 |
| Reads, hot | 17487 | 100% | 296 | 2562 | 170 |

**Each phase.** Mean ms, of a sample of the answered requests. Typical is the middle tenth. The last three phases are in the arc that answered last. The way there and back has handshakes and resends, and all of a read's time in the arc.

| Requests |  | Sampled | All | Before the client took it | Finding the arc | Earlier attempts | Other arcs, locks | Wrong or silent voters | There and back | Queue | Rounds |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A write's limit |  |  | 275 | 0 | 0 | 0 | 0 | 0 | 85 | 0 | 190 |
| Writes, ordinary | typical | 21042 | 371 | 1.7 | 1.1 | 0 | 0 | 4.7 | 102 | 31 | 230 |
|  | slowest 1% |  | 2026 | 63 | 189 | 383 | 151 | 152 | 486 | 231 | 372 |
| Writes, ordinary, first contact | typical | 1391 | 531 | 3.6 | 149 | 0 | 0 | 12 | 104 | 25 | 238 |
|  | slowest 1% |  | 1978 | 2.1 | 190 | 191 | 129 | 463 | 138 | 389 | 477 |
| Writes, ordinary, web page | typical | 1151 | 675 | 2.2 | 234 | 0 | 0 | 9.9 | 169 | 28 | 232 |
|  | slowest 1% |  | 3094 | 3.0 | 331 | 796 | 233 | 569 | 520 | 158 | 484 |
| Writes, histories | typical | 164 | 464 | 2.6 | 3.2 | 0 | 0 | 12 | 136 | 56 | 254 |
|  | slowest 1% |  | 2015 | 1.0 | 558 | 920 | 0 | 0 | 108 | 106 | 322 |
| Writes, histories, first contact | typical | 19 | 809 | 1.7 | 290 | 0 | 0 | 0 | 207 | 85 | 226 |
|  | slowest 1% |  | 1207 | 5.0 | 215 | 0 | 0 | 0 | 99 | 620 | 268 |
| Writes, hot | typical | 271 | 579 | 6.2 | 4.8 | 0 | 77 | 0 | 120 | 82 | 290 |
|  | slowest 1% |  | 2410 | 60 | 343 | 742 | 522 | 85 | 195 | 73 | 390 |
| Writes, hot, first contact | typical | 31 | 874 | 1.8 | 163 | 0 | 339 | 0 | 106 | 24 | 239 |
|  | slowest 1% |  | 1607 | 2.0 | 580 | 0 | 467 | 0 | 140 | 22 | 396 |
| Reads, ordinary | typical | 6297 | 242 | 1.5 | 0.5 | 0 | 0 | 2.0 | 238 | 0 | 0 |
|  | slowest 1% |  | 1423 | 114 | 50 | 0 | 0 | 106 | 1152 | 0 | 0 |
| Reads, ordinary, first contact | typical | 398 | 354 | 2.8 | 0 | 0 | 0 | 0 | 352 | 0 | 0 |
|  | slowest 1% |  | 1052 | 148 | 0 | 0 | 0 | 217 | 688 | 0 | 0 |
| Reads, ordinary, web page | typical | 345 | 460 | 2.3 | 0 | 0 | 0 | 0 | 457 | 0 | 0 |
|  | slowest 1% |  | 1643 | 0.8 | 0 | 0 | 0 | 1379 | 264 | 0 | 0 |
| Reads, histories | typical | 30 | 247 | 2.8 | 0.5 | 0 | 0 | 0 | 244 | 0 | 0 |
|  | slowest 1% |  | 672 | 5.0 | 0 | 0 | 0 | 0 | 667 | 0 | 0 |
| Reads, hot | typical | 66 | 282 | 2.9 | 8.9 | 0 | 0 | 0 | 270 | 0 | 0 |
|  | slowest 1% |  | 2305 | 1.0 | 12 | 0 | 0 | 0 | 2292 | 0 | 0 |

**Half, 90% and the last.** An arc's wait is from its coordinator's taking a write to the receipt.

|  | Half | 90% | Last |
|---|--:|--:|--:|
| 1024 arcs: requests a second | 47 | 69 | 531 |
| Arcs: typical wait, ms | 250 | 274 | 374 |
| Arcs: p99 wait, ms | 489 | 979 | 7834 |
| Arcs: unanswered requests | 0 | 0 | 37 |
| Arcs: new terms | 0 | 2.0 | 6.0 |
| Arcs: handoffs | 0 | 1.0 | 1.0 |
| Voters: CPU, ms/s | 33 | 52 | 238 |
| Voters: a sync's wait, ms | 7.5 | 25 | 427 |
| Voters: uplink busy, % | 0.6 | 4.6 | 43 |
| 241 hosts: busy, % | 66 | 71 | 77 |
| Hosts: stolen, % | 4.6 | 23 | 45 |
| Hosts: their peers stalled, % | 0.6 | 4.2 | 21 |
| Hosts: clients' CPU, ms/s | 464 | 820 | 955 |

**A peer's second.** Means, in ms unless marked. Stalled is when a timer was over 10 ms late. Waiting is what the four before it leave, though they can overlap: the peer waits for packets. The wait for a core is summed over its threads. Clients took 3.47 ms of CPU for a request, with their watches and the recording.

|  | Peers | Computing | Sending | On disk | Stalled | Waiting | For a core | Sync waits | Packets | Sent, kB | Copies, kB | Written, kB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Every peer | 39447 | 20 | 8.5 | 46 | 18 | 907 | 140 | 5.7 | 70 | 33 | 0.0 | 100 |
| Voters, up to the 90% | 17181 | 32 | 12 | 91 | 33 | 832 | 228 | 11 | 77 | 30 | 0.0 | 184 |
| Voters, the busiest 10% | 1909 | 81 | 57 | 107 | 42 | 714 | 332 | 15 | 627 | 393 | 0.0 | 231 |
| Coordinators | 1591 | 83 | 60 | 86 | 34 | 736 | 310 | 13 | 716 | 457 | 0.0 | 203 |
| With no vote | 20357 | 3.9 | 1.2 | 2.2 | 3.6 | 989 | 47 | 0.4 | 10 | 1.6 | 0.0 | 16 |

**The slowest arcs.** First those that left 1% unanswered, then by the p99 wait. trace.txt has each one's terms, epochs and errors. Busy arcs follow.

| Arc | Requests/s | Unanswered | p50 ms | p99 ms | Queue, p99 | Rounds, p99 | New terms | Why |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 0010000000\* | 40 | 33 | 315 | 7834 | 3432 | 6810 | 5 | starved host (stalled for 55% of the time; 16% of host 127's time was stolen); handoff (1) |
| 1111000011\* | 49 | 9 | 285 | 4614 | 2438 | 3853 | 4 | starved host (stalled for 31% of the time; 24% of host 228's time was stolen) |
| 0011000011\* | 65 | 21 | 371 | 4519 | 3820 | 4076 | 5 | fault (terms whose coordinator was down or silent: 2); starved host (stalled for 35% of the time; 22% of host 142's time was stolen) |
| 1011000011\* | 52 | 5 | 311 | 3646 | 1885 | 2738 | 3 | fault (terms whose coordinator was down or silent: 1); starved host (stalled for 39% of the time; 42% of host 93's time was stolen); handoff (1) |
| 1011000100\* | 106 | 4 | 315 | 3283 | 2268 | 2213 | 6 | fault (terms whose coordinator was down or silent: 1); starved host (stalled for 26% of the time; 25% of host 101's time was stolen); handoff (1) |
| 0000111111\* | 151 | 3 | 337 | 1602 | 1241 | 1030 | 1 | load (151 requests a second, where 47 is usual) |
| 1111001000\* | 330 | 0 | 299 | 1366 | 1053 | 554 | 1 | load (330 requests a second, where 47 is usual) |
| 0101010010\* | 531 | 0 | 333 | 921 | 451 | 604 | 0 | load (531 requests a second, where 47 is usual); starved host (stalled for 10% of the time) |
| 1000000011\* | 155 | 0 | 252 | 545 | 240 | 349 | 1 | load (155 requests a second, where 47 is usual) |
| 1011010110\* | 146 | 0 | 262 | 486 | 162 | 369 | 1 | load (146 requests a second, where 47 is usual); handoff (1) |

**The slowest hosts.** By the p99 wait of the requests that they coordinated. In the simulator, each peer is a host.

| Host | p99 ms | Busy, % | Stolen, % | Stalled, % | Why |
|---|--:|--:|--:|--:|---|
| 155 | 8173 | 49 | 44 | 21 | starved host (stalled for 21% of the time; 44% of host 155's time was stolen) |
| 101 | 5002 | 59 | 25 | 3.9 | starved host (25% of host 101's time was stolen); fault (in 1011000100\*, which it coordinated) |
| 142 | 4986 | 58 | 22 | 4.8 | full uplink (10% busy, with a backlog of 45 ms); starved host (22% of host 142's time was stolen); fault (in 0011000011\*, which it coordinated) |
| 109 | 4931 | 54 | 29 | 11 | starved host (stalled for 11% of the time; 29% of host 109's time was stolen); fault (in 1011000100\*, which it coordinated; in 1011001011\*, which it coordinated) |

## Why the last were last

- **Starved coordinators set the p99.** Each of the five slowest arcs had one that stalled for 26 to 55% of the time. Half of the arcs had a p99 under 490 ms. A voter's threads waited 228 ms a second for a core.
- **Free cores would not reach 700 ms.** The simulator, with no cost of CPU, [gives 750 to 820](slowest-writes.md): a transfer on a crowded account takes two votes in a row, and a mobile page needs 675 ms.
- **The healing still fills packed hosts.** They were over 80% busy for 20 s. The median host answered 51, 80, 97 and 99.7% in the four tens of seconds after it, and then all. Lookups' replies were the largest kind of message then, at 13 kB/s.
- **Four hosts dropped off the network after the healing.** They had all but 2 of the 18,395 failed requests of the read-back, and so the stuck keys. They may explain some of the late arcs, which were not traced.
- **The table no longer grows with the ring.** A peer sent 33 kB/s in the storm, as among 10,240, and 9 after the traffic. In run 6 it sent 48 and 101, the latter with its read-back and copies.

## What fits

A quarter of the load fits the storm at 160 peers a host, if the hosts are sound. It does not fit the healing. Half the load needs a third less CPU, and [the profile](cost-of-a-peer.md) has no such gain without fewer rounds.
At the whole load a peer takes 36 ms/s with the hot keys of 2,560, so by arithmetic 2,048 cores would carry about 20,000. That was not run.

## Wrong guesses

- That a slow first write to memory would show which hosts to leave out. It did not foretell which would lose their CPU.
- That 60 s, and then 95, are time enough to prepare. Most hosts take 30 to 50, and a few 140.
- That false readings of uplinks broke the hot arc in run 3. Forbidding the needless moves showed no gain in run 4.
- That a trial of 10 s would show which hosts to leave out. Seven of the eight that failed in run 8 had lost under 15% in it.
- That a faster start in the simulator had made 40 s of warm-up enough.
