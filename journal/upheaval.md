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
| A peer that a client asks the way | says so. On two peers' word a client is [thrifty](cut-overload.md) for 10 s: it retries one voter at a time, going round them all, and opens no connection for lateness. A device has too few requests to find that out alone |
| A voter | gives its coordinator a second more, and measures no uplink again. It stands in for its reads about once a second, not four times or more |
| A holder | sends the copies that can wait eight times slower |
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

Then on seed 44 with 18 cores, whose calm fills the slowest machine to 87%:

| | Writes answered | Last failure, s |
|---|---|--:|
| The rule as above | 50%; 96% | 22 |
| No knocking at joining addresses | 56%; 97% | 23 |
| That, and a punctual heir first | 57%; 98% | 22 |
| **That, and rarer standing in** | 73%; 99.7% | 15 |

With 17 cores, an upheaval of 35 s in place of 15 took the last failure from 34 s to 19, since it covers the handoffs that give seats back.

## Results

New seeds, on 20 cores. "Before" is 9d1a9e54 and "after" 4376a442, which has the same day's cheaper requests and entries too. **The goal of 5 s is still missed** on such machines.

| Seeds 71, 72, 73 | Before | After |
|---|---|---|
| Writes answered in the healing's 10 s, % | 30, 22, 30 | 83, 57, 80 |
| In the next 30 s | 94, 83, 93 | 100, 99.8, 100 |
| The last failure, s | 23, 30, 25 | 13, 15, 10 |
| Findings of `serves` | 3, 30, 4 | none |
| Changes of term in 30 s | 71, 67, 71 | 32, 34, 27 |

The whole of `target.json`, on 640 peers with 22 cores and the hot streams at a quarter, broke `serves` until copies yielded (seed 61). It then kept every promise (seed 64), with its last failure 10 s after the healing. The simulator has no steward.

On 10,240 real peers, a build from before the changes to [refills](#refills) answered 76% of the healing's writes, against 33 to 58% before. It still broke `serves` and `settles`.

## What it costs

- A coordinator that dies in an upheaval is replaced a second later, and a censor has that much longer. Two lying entries can make a device thrifty.
- In a storm of 30% the writes' p99 was 1,200 ms, against 918 on the same seed before, and 0.07% went unanswered.
- Returned voters get their seats back after about 31 s, where a ring with CPU to spare took 22.

## What failed

| Tried | Result |
|---|---|
| Stopping changes of term alone | They are mostly a symptom. With none at all, the first 10 s were as bad |
| A third as many pings of neighbours | 2.5 pings a second fewer, but a wide loss was seen too late, and two of the overlay's tests failed |
| No shards for a late coordinator | no difference |
| A thrifty client waits a second before any retry | 4 points better in one run and 5 worse in another. It also showed that such a client tried only two voters beside a cut coordinator, and missed a sound arc for 22 s |
| No passing of the role in a term's first 15 s | within the noise |
| Dropping several dead standbys in one handoff | not built. It would save about a third of the refill's handoffs, and delays each drop |
| No handoff for a cut of a minute | not built. An arc that has lost four voters is in danger, and cannot tell a cut from a loss |

## Refills

Three minutes after the storm every arc refills its standbys, and so the target's cut comes amid copies. In the model they added 45% to the calm's CPU. On 10,240 real peers they ran at the whole trickle, 51 kB/s a peer, through the cut.
A holder was meant to slow down when it is late, but it never is. So a coordinator that is late and serves a copy now tells its voters, and they slow down from 2 ms of lateness, not 4.

| 320 peers, one run each | Before | After |
|---|---|---|
| The refill on 8 cores, of which the calm takes 6.1: writes answered; MB copied in 70 s | 70%; 540 | 97%; 250 |
| That, slowing from 2 ms | | 97%; 210 |
| A cut amid the refill, on 11 cores: the healing's writes; last failure, s | 71%; 14 | 92%; 8 |

A lying coordinator can so make its holders' refills eight times slower, in all of their arcs. Copies that a seat waits for are never slowed.

## Roles that moved sideways

In 160 calm seconds of run 5, 190 roles moved for "a better uplink". Of those, 81 went from fibre to fibre, 38 from fibre to a slower line and 17 from cable to cable.
Yet a fibre coordinator's messages waited 1.3 ms for its uplink, and 4.2 ms in the worst 1% of coordinators. Stalls at either end make a measure read low, and the best of eight others' readings then always wins.

A line that has read as fibre now keeps the role unless its messages wait 4 ms on average. A slower one is left as before.
Deleting the contests was rejected: a cable coordinator's writes took 13 ms longer at a quarter of the load, and take 60 at the whole. Neither simulator misreads lines in the calm.
**The next real run showed no gain in all.** In the same 160 s, moves away from fibre fell from 119 to 55, but those from cable rose from 68 to 89, and cable lines led for 30% of the time against 13%. Its hosts were fuller.
Since then an heir on fibre comes first, and a line that holds nothing up is not left in its term's first 5 s. Neither has run on hosts.
A limit of 8 ms left the role on a line that had really slowed to a fifth.
