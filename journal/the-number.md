# The steps together, and where they stop

Each step has its own entry: [links](link-layer.md), [the pacemaker](pacemaker.md), [busy keys](busy-keys.md), [fewer bytes](fewer-bytes.md) and [blocks in flight](blocks-in-flight.md).
They were built side by side, so this is the first measurement of all of them. [Another entry](figures-of-earlier-releases.md#simulated-waits) has the figures: the simulated ones are of 33ee496, and the loopback ones of c89db36.

## Parity between peers

The prototypes needed parity on every packet to reach 430 ms at 2,560 peers. It was tried on e74a594, with `home-storm` ending at the storm's end. Write p99 in the storm, by seed:

| Parity, besides requests and replies | 320 peers: 1, 2, 3, 4 | kB/s | 1,280 peers: 1 | Busiest uplink there |
|---|---|---|---|---|
| None | 420, 505, 403, 413 | 112 | 494 | 67% |
| Votes | 399, 513, 402, 407 | 127 | | |
| Proposals and read rounds | 420, 428, 398, 408 | 155 | | |
| Both | 416, 417, 405, 407 | 168 | 515 | 92% |
| None, with requests' and replies' groups of 2 | 430, 544, 403, 413 | 114 | | |
| Both, in groups of 2, and 10 ms after the data | 412, 427, 402, 407 | 174 | | |

It stays off. Only seed 2 gains, and its tail is one failover, whose course any change moves. A quorum hides a lost packet, as does the next block in flight. At 1,280 peers the bytes cost more than they save.
Parity only on a busy arc whose coordinator has room is not tried.

## What the slowest 1% waits for

At 1,280 peers, seed 1, a mean of 640 ms: 375 of flight, 139 of clients' timers, 52 of lost packets, 31 of uplinks, 24 of peers' timers and 20 of syncs. The tracer then gave some syncs to the clients' timers.
So uplinks' queues, which were half of it, are gone. What remains is over four round trips, for transfers that must take a busy key last, and failovers. Voters' direct votes (step 7) are not built.

## Real peers are not the simulator

The simulator charges no CPU by default, and that hid the largest miss. On 20 hosts, 1,280 real peers gave a write p99 of 1,414 ms in the storm (a020b5a), where ec1a25e had given 1,115 in a like storm.
Each took 63 ms of CPU a second, against 25, so the hosts ran at 70 to 85%. Terms passed 25 in several arcs, and two or three busy arcs had most of the unanswered requests.

A profile of 120 real peers and their clients on one machine, at 55 ms a peer, shows no single cause: Go's scheduler sleeping and waking takes 18%, checking signatures 17% (certificates 12),
sending packets 10%, the store's log and its syncs 7%, allocation 6% and the runtime's monitor 6%. Most of those grow with the number of blocks and packets, and not with requests. So the likely remedies are
fewer, fuller blocks when CPU is short, and sending and reading packets in batches. Neither is tried.

The short deadline for a silent coordinator then meets late processes, and overload still deposes one coordinator after another. With half as many peers on each host, nothing went unanswered.
Cutting CPU, and keeping a coordinator under overload, come before any further step on the wait.

**A wrong guess.** The link layer sent a first message over TCP while a host's name was being looked up, since TCP does its own lookup. The lab names its hosts, as volunteers will. So every new pair made a TLS
handshake: with 320 real peers a new client's read took 641 ms at the median, where the simulator gave about 290. That run's write p99 was 641, with every request answered and 74 ms of CPU a second for each peer.
With 1,280 peers, 1.4% of the storm's writes went unanswered. Waiting for the lookup took connections from 150 a peer to 42, and left the CPU as it was.
