# Why a cut overloaded 10,000 peers

## The problem

On 10,000 real peers a 30% cut left 70 to 83% of the servable requests answered, and two runs of three never recovered
([many-hosts.md](many-hosts.md)). The [first retry budget](retry-storm.md) had been enough at 2,500. Each guess cost 30 to 90 core-hours to
try, and the simulator showed nothing, because work took no time in it.

So we gave the simulator processors first (`--cores`): a table of costs for packets, handshakes, signatures and syncs, and a queue for each 8 cores.
With 10,000 peers two thirds busy, its first run collapsed as the hosts had: 7% of writes were answered in the 10 s after the healing, and 72% in the
next 15. A count by kind of message then took a minute, at 2,500 peers.

| Simulated ms of CPU a second, for each peer | Calm | 5 to 10 s into the cut | First 5 s after it |
|---|---|---|---|
| All | 27 | 51 | 56 |
| Peers' handshakes | 0 | 17 | 21 |
| Clients' packets | 5 | 14 | 10 |
| Pings, news and juries | under 1 | 9 | 6 |
| Blocks and reads | 18 | 5 | 10 |

The largest item was not on our list of suspects. Every peer replaced a third of its neighbours and fingers at once, and at the healing called all the old ones back.
The second was retries that the budget let through: with 750 clients and 256 arcs, nearly every request is its client's first to a dead arc, and first retries were free.

## What we tried

2,500 simulated peers on 80 cores, 72 to 74% busy when calm, with a 30 s cut. Each row adds to the last.

| | Servable answered | Busiest 5 s of the cut | Writes answered 10 to 25 s after it |
|---|---|---|---|
| As it was | 89% | 112% | 11% |
| Dials rationed at 2 a second; clients thrifty by a count of troubled arcs; no sharing or standing in when an arc is out | 97% | 73% | 66% |
| Thrifty by the share of late requests too; no link to a silent peer that has been heard before | 97% | 70% | 100% |
| **The ration grows while dials are answered and the peer keeps up; doubt ends sooner** | 97% | 85% | 100% |

Between the second and third rows we also corrected the table, which had charged standbys for signatures that they do not check.
The fixed ration is the gentler, but a ring of 200 then took over 15 s to find all its neighbours again, which a test rightly refused.

Retries are now earned by answers, not by new requests, so they fall just when the ring is failing.

On hosts, 10,000 peers then answered 96% in a 40 s cut, and 99.98% of writes from 10 s after the healing. `docs/lab/scale.md` has that run.

## A fault that the overload uncovered

At 88% busy, one arc's accounts stayed unreadable for 30 s after the load had ended and the processors were idle. Its coordinator had heard of a missing block just as its term opened, and
so did not start its finisher. Its own first block then outranked the missing one, and nothing told the peer that it had caught up. Abandoned intents stayed until the next term.
It needs two messages to be handled in one turn, which a simulator without CPU time never does. It may be why `no_stuck_keys` broke in two real runs; we cannot tell now.

## Wrong guesses

- That probes were the trouble. They were about a tenth of a message a second for each peer. Doubt did slow the recovery, since one timeout added a round to nearly every transfer for five minutes.
- That a count of troubled arcs would do. A busy client's answers from its other arcs cancelled it, and it went on sending every write four times.
- That the model's first hot spot was real. It had put the largest app's whole client on one processor.

## What is left

At 88% busy the ring still drains slowly: 7% of writes fail 10 to 25 s after the healing. Peers do not shed new requests when their machine is overloaded.
We saw the far end of that by mistake, when we put two rings of 300 real peers on five cores of a full machine. The lab's clients starved along with the peers, coordinators changed about twice a second,
and both runs broke `refusals_on_time`. So did `cut-mute` alone on those cores, in its first minute. With 6 cores each the same seeds held. `restarts`, which offers the full peak, overloaded 5 and 6 cores too, and we stopped it.
