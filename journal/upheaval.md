# Upheaval

**While much of the ring is away or has just come back, every peer and client holds back what can wait.** They go by the cut that they have seen, and not by their own timers.

## The problem

On [packed hosts](target-at-full-size.md) a healing left 23 to 58% of writes answered in its first 10 s, and failures went on for a minute. [Single cuts in the burst](burst-after-a-cut.md) had gained nothing that showed.

The simulator was partly to blame. Its peers queue for a processor, so all are equally late, and each rule that goes by a peer's own lateness works.
A kernel shares cores equally among the busy. A peer that needs less than its share is never late, and one that needs more is starved. In run 4's healing, coordinators were stalled for 604 ms a second, and peers with no vote for 80.
So everybody's reactions were served in full, at the coordinators' expense, and voters that were punctual themselves deposed one after another.

`FAIR=1` makes [the costed simulator](../experiments/healing/costed.py) share cores that way, and gives every other machine a fifth less. It then showed the real pattern: a "silent" coordinator a second after the healing, terms that certify no block, and 30 s of failures.

    experiments/healing/costed.py . ringlab
    FAIR=1 COSTS=costs ./ringlab sim experiments/healing/minute-cut.json --load 0.25 --cores 20 --seed S --out DIR

That is 640 peers in 16 arcs, whose calm takes two thirds of the cores. The model charges all of a handshake at once, where a real peer that is behind puts it off.

## The rule

A peer that has lost 16 of its 96 neighbours within two minutes is in an *upheaval*, until 35 s after they are back, or for an hour. No storm of 5% does that, and no ring of under about 50 peers.

| Who | In an upheaval |
|---|---|
| A peer that a client asks the way | says so. On two peers' word a client is [thrifty](cut-overload.md) for 10 s: it retries one voter at a time, and opens no connection for lateness. A device has too few requests to find that out alone |
| A voter | gives its coordinator a second more, and measures no uplink again |
| Placement | asks a peer 4 to 12 s after it returns, and no oftener, unless a seat waits |
| A standby that has long been away | rests for 5 to 15 s before it catches up |

Two kinds of dial went altogether:

- A peer that packets have reached is not dialled for being slow, but once by another peer, to tell a crash.
- Losing a third of their neighbours made peers think their ring small, so each opened a connection to every joining address. That was 3.3 handshakes a peer as the cut began, and 2.7 just after it.

## What each gains

These are on seed 41, which it was tuned on, and one run each. Runs of one build differ by about 5 points in the first column.

| | Writes answered: the first 10 s; the next 30 | Last failure, s | Findings of `serves` | Changes of term in 30 s |
|---|---|--:|--:|--:|
| Before | 26%; 86% | 29 | 35 | 75 |
| Only: no complaint of a coordinator that is up | 25%; 89% | 25 | 9 | 35 |
| That, and no passing of the role | 22%; 93% | 20 | 4 | 5 |
| Only: fewer dials | 23%; 92% | 30 | 10 | 75 |
| That, and no retry to every voter | 34%; 94% | 22 | 3 | 69 |
| The rule, but for standbys | 61%; 99.9% | 15 | 0 | 26 |
| **The whole rule** | 68%; 100% | 15 | 0 | 33 |
| That, without the coordinator's second | 66%; 99.8% | 14 | 0 | 36 |

On seed 43 the second took changes of term from 53 to 40, and the later writes from 99.4% to all.

RESULTS

## What it costs

- A coordinator that dies in an upheaval is replaced a second later, and a censor has that much longer. Two lying entries can make a device thrifty.
- Returned voters get their seats back after about 31 s, where a ring with CPU to spare took 22.

## What failed

| Tried | Result |
|---|---|
| Stopping changes of term alone | They are mostly a symptom. With none at all, the first 10 s were as bad |
| A third as many pings of neighbours | 2.5 pings a second fewer, but a wide loss was seen too late, and two of the overlay's tests failed |
| No shards for a late coordinator | no difference |
FAILED

## Roles that moved sideways

In 160 calm seconds of run 5, 190 roles moved for "a better uplink". Of those, 81 went from fibre to fibre, 38 from fibre to a slower line and 17 from cable to cable.
Yet a fibre coordinator's messages waited 1.3 ms for its uplink, and 4.2 ms in the worst 1% of coordinators. Stalls at either end make a measure read low, and the best of eight others' readings then always wins.

A line that has read as fibre now keeps the role unless its messages wait 4 ms on average. A slower one is left as before, and for an heir with ample room if there is one, which saves a second move.
Deleting the contests was rejected: a cable coordinator's writes took 13 ms longer at a quarter of the load, and take 60 at the whole. Neither simulator misreads lines in the calm, so **only real hosts can show this gain.**
A limit of 8 ms left the role on a line that had really slowed to a fifth.
