# Copies that trickle

**A holder that has committed a write in the last minute sends all copies that no seat waits for at 128 KiB/s together.**

## The problem

Three minutes after a storm every arc that lost a holder refills, all at once and at full speed. On 2,560 real peers the median write doubled then.
The simulator shows it once peers share processors, and a full uplink alone doubles the slowest writes ([R1662](bugs/R1662-copies-slow-writes.md)).
Copies yielded only after a write had waited half a term's timeout, and then to 1 MiB/s, which is most of a home's line.

## What it gains

`ringlab sim scenarios/refill.json --cores 7`, in the window `refill`. Waits are in ms, and copies in kB/s for a peer.

| Seed 2 | Writes answered | p50 | p99 | Copies |
|---|---|---|---|---|
| Calm, before the storm | 100% | 288 | 428 | 0 |
| At full speed | 98.95% | 795 | infinite | 538 |
| Trickling | 100% | 287 | 390 | 63 |
| Trickling, with `--narrow` | 100% | 289 | 409 | 103 |
| Seed 3, with one beat: calm | 100% | 302 | 388 | 0 |
| Seed 3, trickling | 100% | 303 | 413 | 81 |

Each was run once, and full speed only on seed 2. In the refill's first minute seed 3's p99 was 446.
R1662's test has a calm p99 of 246 ms. With the trickle taken out it is 827, and with it under 270.

## The options

| Option | Result |
|---|---|
| The receiver paces its fetches | Pieces still leave in bursts, so R1662's test fails, and a loss of 30% took 274 s to settle |
| The link paces every copy that can wait, always | Mends both. But TCP is not paced, five tests of a copy's speed fail, and an idle ring's copies crawl for nothing |
| **The holder paces pieces while it has writes, and the link spreads their packets at twice that rate** | Chosen. The first holds over TCP too, and the second leaves no queue |
| The same, and an urgent copy also makes the others trickle | An idle receiver's line stood unused after its urgent copy: three copies took 19.3 s, against a limit of 18 |
| A seated voter's copy trickles if its arc is out and needs others first | It can then never overtake them, however fast its line. So a seated voter's never trickles |

## Who waits

| Case | Gets |
|---|---|
| A volunteer leaves, or a voter is lost | A ready standby takes the seat. With none, the successor's copy is urgent |
| A young ring grows | An empty seat's copy is urgent |
| A newcomer is nearer than a voter | Urgent up to 256 MiB, which 50 Mbit/s takes in within its 45 s. A larger arc would miss them anyway |
| The holders are idle | Full speed |
| The holders are busy, on fast lines | An eighth of the uplink, once something has measured it. A trickle does not, since a probe is a queue |

## Costs

- A standby of 4 GB takes about half an hour from 19 busy holders, and 2.2 hours from 4. A second storm meanwhile finds fewer standbys, and heavy churn can use them up. [One copy is then urgent](bugs/CP3-the-last-standbys-refill-no-faster.md).
- A nearer newcomer to an arc of over 256 MiB more often stands by until the next churn ([R170](bugs/R170-slow-newcomer-has-no-vote.md)).
- The first writes after an idle minute meet copies at full speed, for the few seconds that pieces are already queued. Reads alone do not slow a copy.
- An urgent copy no longer yields to slowing writes at all, except in its scan. It still has the lowest priority on the line.

The three limits for slowing writes are deleted. The turn of one in eight stays, or a lying voter that fetched for ever would starve every standby.
So does a receiver's yielding to its urgent copy: its other copies may come from idle holders.

## Why a copy took 19 s on a fast line

`TestWritesThatWaitForACopyDoNotSlowIt` gives a newcomer 1 Mbit/s, and then a line with no limit. On some seeds it needed over 6 s after that. The writes had no part in it.
Four holders, each starting at 8 Mbit/s, overflow such a line so badly that their sessions fall silent and turn to TCP. No piece had arrived after a minute.
Two pieces then still waited in those connections, which the simulator times by the old line, and a receiver that has stalled waits up to two minutes before it asks another holder.
Once they came, the copy took 2.5 s. The test now restarts the newcomer on its new line. A copy's start on so slow a line is not mended.

A separate flag for trickling made each piece a byte longer, which alone took a slow line's window from 12 fetches to 13 on one of eight seeds, past its test's limit.
A priority of three values has the old size. That test is as marginal as it was.

## On machines that are short of CPU

At 156 real peers a host, trickled copies cost about 6 ms of CPU a second for each peer, and went on at that rate while the hosts were full.
A holder now divides its trickle by its timers' mean lateness over 2 ms (now [1 ms, and its coordinators' too](upheaval.md#refills)), by up to eight, and trickles then even if it has no writes. A refill on such hosts can take four hours. Arcs under 64 MiB are left out, since they cost little.
The 2 ms is a fifth of what makes a coordinator hand its role on, and was not tuned.
