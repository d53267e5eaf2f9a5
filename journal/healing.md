# The overlay's share of a cut

**While much of the ring comes or goes, a peer asks guides about all of its neighbours at once, and sends other questions at a fixed, low rate.**

## The problem

With free CPU, the last failure came 1 to 2 s after a cut of 45 s had healed, and nothing was copied. So no back-off and no reseating explains the minute that real hosts took.
With little CPU to spare it came after 10 to 14 s. Splitting the simulator's CPU by message showed the overlay taking nearly as much as all requests, in the cut and again after it.
The largest part was juries: a peer that only dials out asked three public peers about each such neighbour that went, came in its place, or returned.

## The options

The overlay alone, on 400 simulated peers of which 73% only dial out, through a 30% cut of a minute. An idle peer sends 6.8 packets a second.

| A peer's packets a second | The cut's first 10 s | Its next 10 | First 5 s after it | Packets in all |
|---|--:|--:|--:|--:|
| As it was: 1 to 16 dials a second, rising until the machine is late | 60 | 67 | 87 | 2,750 |
| 6 questions a second, and no fresh samples of the ring's size | 48 | 37 | 48 | 3,090 |
| That, and two guides in place of a jury | 46 | 33 | 41 | 1,940 |
| **That, and no news while a tenth is away** | 43 | 36 | **28** | 1,990 |

The rate alone only spread the work, and added to it: a guide that is behind makes others doubt live peers. The old rate rose whenever it could, so it backed off only once the processors were full.

Two lying guides in a row can now mislead a peer about all such strangers, where a jury misled it about one. The next two honest guides undo it, and an arc's members still get juries.
Neighbours agree again after about 10 s, not 5.

## With requests

`experiments/healing/even-cut.json --peers 320 --load 0.15 --cores 7`, whose calm takes 4.2 cores. Seeds 1 to 3, on which this was tuned.

| | Writes answered in the first 5 s | Last failure, s |
|---|---|---|
| Before | 56%, 59%, 47% | 10.9, 14.4, 10.3 |
| With the overlay's changes | 78%, 78%, 74% | 7.2, 9.3, 10.5 |
| That, with a dial called off once packets are answered, and keep-alives out of step | 84%, 87%, 71% | 6.1, 7.0, 7.6 |

Keep-alives were timed from a peer's start, so a ring that started at once sent them all in the same moment of every 24 s.

[Keeping silent sessions](slow-is-not-dead.md) at first made a healing 0.6 s slower, since each had one packet in flight and waited a second for it. A silent session now answers the first packet that it hears with a ping.

## What is left

The goal of 5 s is missed when CPU is short. The first 5 s go to handshakes on connections (18% of the CPU, half of them pages' and clients'), to the blocks that returning holders replay (9%) and to lookups (6%).
Two of those runs in three also break `serves` during the cut, with or without these changes.

## The two arcs that took 80 s to settle

That was the whole length of the lull, so they never settled in it. The run's record was not kept, and it was not reproduced: 1,280 simulated peers settled in 34 to 41 s on three seeds, 640 with long pauses in 36 to 41 s,
and 160 with the full hot load in 24 and 34 s. The next run on the same hosts settled in 43 s. The likeliest cause is an overloaded arc that fed no standby, so that none was ready. That is a guess.
