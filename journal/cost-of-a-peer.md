# A peer's cost, again

The goals were 22 ms of CPU a second, 90 packets and 60 kB/s on the target, and 1.5 ms/s when idle. [The target](target-with-carriers.md) took 42, 154 and 108 on 64 arcs, with its hot keys.
**We removed the largest cost that grows with the ring, but the cost of a beat did not move.** [The first profile](cost-of-a-request.md) was flat, and so is this one.

The tools are in [experiments/cost](../experiments/cost/README.md). Real runs have 80 peers in two arcs, on five cores of a Xeon VM that other work shared. Two equal builds side by side differed by 4%, so smaller gains cannot be seen in them.

| With no hot keys, faults or tunnels | CPU, ms/s | Packets | kB/s |
|---|--:|--:|--:|
| A quarter of the load: 68f048a2; a7379fd3, beside it | 12.4; 11.3 | 53; 47 | 29; 25 |
| The whole load, 68f048a2 | 19 | 86 | 65 |
| The whole load, simulated: 68f048a2, for 30 s; now, for 75 s | | 89; 83 | 73; 67 |
| Idle, with the lab's wrappers: no arc; a voter | 1.3; 2.4 | | |

Figures for a7379fd3 and for "now", here and below, include [fewer acknowledgements](#acknowledgements), which were then taken out again. They were 2 to 4 packets a second.
The first row is one run, and also includes cheaper first contacts and a cheaper lab. On 16 packed hosts at a quarter of the load, a peer went from 20 ms/s and 72 packets to 19.8 and 66.

## What grows with the ring

No real ring had had over 64 arcs, where every coordinator soon knows every other. `many-arcs.json` has small cohorts, so that the simulator can hold the target's 1,024. Figures are a peer's each second, on seed 1.

| 256 arcs | Packets | kB | Lookups' questions | Handshakes | Transfers' p99, ms |
|---|--:|--:|--:|--:|--:|
| 68f048a2 | 77.8 | 38.1 | 4.1 | 2.1 | 625 |
| With no filling of the directory | 74.3 | 35.0 | 3.6 | 1.9 | 604 |
| With shortcuts by the table | 65.8 | 30.2 | 1.5 | 1.5 | 612 |
| **With both** | **60.7** | **26.1** | **0.7** | **1.1** | 588 |
| 1,024 arcs, with all of this page and cheaper first contacts | 52.7 | 23.5 | 0.3 | 0.9 | 682 |

- **Coordinators searched for each other.** Each tells the other arc of its vote on a transfer, and looked that arc up "for next time". Among 1,024 arcs there is seldom a next time, and a search took about 14 questions, most with a handshake and seven packets of padding.
  The message proves nothing and may be lost, so it now goes to whomever the entries' table names. A wrong guess draws a redirect. A coordinator that has no table still searches.
- **Every holder looked up every arc** after a start or a checkpoint, so that it would know the cohorts that entries cite. Since [hash locks](taking-back.md), few entries cite any. That [filling](directory-on-disk.md#filling-it) is gone.
  The price is that an arc's first citation of another always costs a lookup, as it did before the fill had reached it. Members' payments do cite, and were not timed.

At 1,024 arcs the table took about 0.6 MB of a public peer's memory in the simulator, and sessions 0.25 MB of any peer's. Posts were 1.2 kB/s and 1.3 checks a second, in the ring's first minute. 1,024 arcs were not run at 68f048a2, nor on real processes.

## Acknowledgements

One packet in six was a bare acknowledgement, and the most common was a coordinator's, for a ballot. We let a ballot's wait 100 ms, so that the next round took it. **That was taken out again,** and is kept as `unhurried-ballots.patch`.
[An earlier try](fewer-sleeps.md#what-holds-the-rest) slowed the resending of lost ballots. But a lost ballot takes the proposal's acknowledgement with it, so the proposal comes again, and that sent the ballot at once.

| | Without | With |
|---|---|---|
| Bare acknowledgements of ballots, simulated at a quarter of the load | 3.5 a second | 0.4 |
| Real packets, on seeds 31 to 33 | 47, 46, 46 | 45, 44, 44 |
| Real CPU there, ms/s | 9.56, 9.47, 10.29 | 9.73, 9.50, 10.16 |
| A round trip that loses a packet, 85th percentile | 240 ms | 240, or 316 without the repeated proposal's hint |
| A voter sees its coordinator's crash after | 370 ms | 440 |
| Write p99 in `target-storm`'s report, simulated, seeds 11 to 13 | 834, 869, 884 | 843, 886, 863 |
| A copy from holders of 0.8 Mbit/s and a few faster, in two cases on 24 seeds: the slowest | 34 s; 89 | 567; 127 |

So it saves packets, which cost a host's tunnel about as much as its peers, and no CPU that we could measure. With that scenario's hot keys it saves none.
The copy of 567 s was [CP9](bugs/CP9-a-copy-stays-with-slow-holders.md), which needs no such change. But those copies were a few seconds slower on most other seeds too, and the gain was too small to trace that.
Ballots that are never acknowledged would save no more, and a voter would lose its quickest sign of a crash.

## The lab woke a peer twice for each packet

With `--real-network` the lab still holds a packet for its time on the sender's uplink, which is mostly under a millisecond. Such waits are now rounded to 0 or 2 ms by lot, which keeps their mean. **This is the lab's gain, and no volunteer's.**
On seeds 31 to 33, wake-ups fell from 125, 122 and 123 a second to 116, 112 and 109, and CPU from 9.61, 9.44 and 10.05 ms/s to 9.57, 9.33 and 9.69. Two earlier runs on a busier machine had shown 7%, with and without the change above.

## What stands in the way

A peer's second at a quarter of the load. Floors are counts at the journal's prices: a check 32 µs, a signature 18, a packet 21, a sync 150 and a wake-up 18.

| ms/s | What | Count | Floor |
|--:|---|---|--:|
| 2.4 | checking signatures: proposals' certificates 1.4, chains' 0.3, ballots 0.3 | 69 | 2.2 |
| 1.8 | packets: receiving 0.8, system calls 0.65, sending 0.35 | 47 | 1.0 |
| 1.5 | sleeping and waking | 122, of which about 70 have work | 1.3 |
| 0.8 | the store | | |
| 0.7 | syncs | 4.5 | 0.7 |
| 0.6 | the lab | | 0 |
| 0.6 | agreement and routing | | |
| 0.6 | encoding and hashing | | |
| 0.5 | running blocks and reads | | |
| 0.4 | signing | 15 | 0.3 |
| 1.1 | connections, collecting, upkeep and the rest | | |

The rows that have a floor are at 1.25 times it. So only fewer rounds, or fewer checks in a round, can take a third off.

| Option | Gain | Why not |
|---|---|---|
| Rounds of reads alone keep twice the gap | 12% of the packets at a quarter of the load, and 1% at the whole | Reads wait 13 ms more at the median and 18 at the p99. Writes do not. The faster stays the default |
| That, only while timers run late | On simulated cores over 90% busy, write p99s of 682, 768, 786, 649 and 682 against 814, 840, 765, 700 and 656 | It saved at most 4% of the CPU there, and none in a real run on three cores. The beat already slows by itself |
| No parity for reads | 4% of the packets, 5% of the bytes | Running clients' read p99 goes from 258 to 339 ms, and at the whole load from 338 to 361 |
| Announcing a commit after 600 ms | 3% of the checks, and no packets | It weakens what old disks lean on |
| A profile-guided build | 11.97 against 11.83 ms/s | None, for four more CPU-minutes a build |
| Huge pages under the heap | 12.65 against 12.95 | Within the noise |
| 12 MB more heap | Collecting falls from 4% to 2% | The lab's peers have it by accident, from a buffer of the simulator's. So a volunteer's pays 2% more than the lab shows |
| The link's alarm put back when an acknowledgement comes | 0.7 wake-ups a second | Too little. It also took a relay test's slowest wait past its limit, which we did not trace |
| `sendmmsg` | Not built | Sending is 5% of even a coordinator's CPU, and nearly all of that lies below the call |
| Asking the disk's size less often | Not built | It is 0.8%, and guards full disks |

Two designs would check fewer signatures. Both change what a voter signs or holds, and neither was built or modelled.

- **Codes in place of signatures** would save about 12%. But a lying coordinator could then lock a voter on a certificate that it can show to nobody, so terms would have to change as in PBFT.
- **Each voter checks 12 of the 19 seats,** and its vote names the certificate's hash. Any 7 honest voters cover every seat, so a certified vote proves the certificate whole, and a lock on a false one may be dropped.
  That saves about 4%. But a voter could no longer apply a commit on a certificate that it had checked only in part.

## What still pays

These were to go if carriers and entries had made them needless. Each was switched off in the simulator, once.

| Without | |
|---|---|
| Detours | A page's typical first write takes 696 ms, not 537, and first writes' p99 is 1,240, not 878 |
| Padding | A phone's typical first write takes 480 ms, not 416 |
| Clearance | 30 clients that flood an arc with large writes save none of 270 |
| Parcels | [Small writes wait for large ones](carriers.md), by an earlier measure |

## A month

`month.py` ran the three loads at once, with the lab's own delay line. It reads the third minute of a new store, so logs that are still being laid out may inflate the writes. The standbys held two arcs each.

| ms/s; GB sent, received and written in 30 days | Peers | Idle | A quarter | The peak |
|---|--:|---|---|---|
| No arc | 32 | 1.3; 1.0, 0.7, 0 | the same | the same |
| Standby of two arcs | 5 | 2.4; 2.4, 2.5, 1.8 | 7.2; 21, 57, 250 | 13.9; 70, 182, 716 |
| Voter | 20 or 21 | 2.4; 4.9, 6.0, 1.3 | 15.3; 52, 72, 331 | 27.7; 124, 175, 821 |
| Voter and standby | 15 or 16 | 2.4; 3.8, 4.2, 1.5 | 17.0; 43, 92, 451 | 31.3; 94, 243, 1,153 |
| Coordinator | 1 or 2 | 5.7; 21, 21, 1.9 | 59.6; 1,346, 343, 369 | 109; 4,151, 766, 809 |

The peak was run once more near the release, and the manual has those figures: 1.3; 0.9, 1.8, 0 with no arc, 27.9; 129, 175, 853 for a voter, 31.7; 97, 246, 1,191 for a voter and standby, and 99.9; 3,963, 738, 842 for a coordinator.
A peer with no arc now receives more, which we did not trace. No real phone was measured.

## Wrong guesses

- That the filling was most of what grew with the ring. It was an eighth of the questions.
- That spurious alarms were a fifth of the wake-ups. A peer has 18 timers a second, and most do work.
- That a gain seen twice on a busy machine was real. Three pairs on a calmer one showed a quarter of it.
