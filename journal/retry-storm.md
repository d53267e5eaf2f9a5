# The retry storm after a cut

## The problem

At 2,500 real peers, on hosts that were about 65% busy, a 30% cut left only 35% of the servable requests answered, and the last failure
came 55 s after it healed. The simulator answers 98% in the same cut, and so had real hosts with twice the room. Counting the simulator's
messages by kind showed why: it has no CPU time, and was hiding 4.5 times the calm load.

| Messages a second for each peer, 312 peers, 10 to 20 s into the cut | Calm | Cut, before | Cut, after |
|---|---|---|---|
| All | 83 | 376 | 99 |
| Clients' reads and writes | 3.9 | 84 | 6.3 |
| Read rounds and their ballots | 54 | 143 | 35 |
| Lookups and redirects | under 1 | 60 | 7.6 |

A request to a dead arc went to every voter in each of its rounds, and each voter that got a read began a round of its own. The bound
that we had, 16 appeals a second for each client and arc, never binds when there are many small clients.

## What we did

| Rule | Why |
|---|---|
| Past a request's first retry, a client's retries get 24 messages a second and half of one for each new request | bounds the load whatever the number of dead arcs |
| Every voter is asked once, and after that two at a time | |
| A voter that stands in keeps two rounds open, and four a second if the coordinator is still proposing | ten voters could begin 200 rounds a second, against the usual 27 |
| A coordinator spaces read rounds by a third of the time that they are taking | it was a fixed 30 ms, so busy voters got no relief |
| Voters that are down get no proposals or read rounds | |
| A client keeps probing at most 8 arcs that no request wants | by our arithmetic, probes would have rivalled the requests at 40,000 peers |

On 312 real peers on 16 cores, 72% of servable requests were answered before. With the first two rules and the two open rounds it was 93%,
97% and 98% in three runs, and with them all 98% in two.

## What failed

- 8 messages a second was too few: a client took over 5 s to notice that an arc had been recovered.
- The slower spacing starved large reads, which have their own window. Rounds with large answers keep the short gap.
- We blamed the slow healing on proposals piled up for absent voters. Not sending them changed nothing that we could measure. Those 16 cores
  were 80% busy before the cut, and what follows it is a backlog of real work: blocks of 50 kB that take seconds. With no room to spare it
  still took over 25 s to drain.
