# Seat first, and a floor of 26

## The problem

Every key should settle within 60 s of churn, in at most two changes. A copy of a 1 GB arc takes about 180 s. Once a storm had taken an arc's standbys, a dead voter's seat
waited for a copy (R25), and each copy made a change of its own (R470).

## Seat first

An absent voter's seat that nobody ready can take goes to a peer that is due a vote, has [probed the cohort](probe-before-seating.md), and whose copy is advancing.
A report says so with `MarkNearest` alone, so records keep their form. Such peers are seated after every other choice, so a ready peer always comes first, and no working voter gives way.

| Danger | Answer |
|---|---|
| Liars answer only their accomplices' probes | only peers that are due a vote are named, and one with no probe keeps its turn. Its seat waits for its copy, as before. `seats.pml` has this |
| A newcomer behind NAT | it probes each voter by the way that voter's invitation came, so the probe has no timer or route of its own |
| The seating block must lie above the probe's height | a voter names the peer only once it has committed that height. The coordinator of an idle arc commits an empty block for that |
| A newcomer stalls | it falls silent after a voter's grace |
| It lies about its copy | each voter times it: a minute, and a second for each MiB. It then gives way to any ready peer, but never to another copier, or slow arcs would change for ever. The same limit holds for any voter that says it is copying |

The model's rule 9 lets a newcomer skip the restart. That was not built: it restarts as any voter does, and counts itself, which costs seconds after a copy of minutes.
A first trial also let ready standbys displace a seated copier at any later change. That was left out, as a rule that no trial needed.

| Trial of one arc on slow uplinks | Before | With no probe | Built |
|---|---|---|---|
| The standbys and 4 voters die, then 3 more. Nobody returns | out for good | out for good | serves in 56 s |
| The same, but the first group returns | serves in 5 s | out for good | serves in 46 s |
| A seated newcomer's copy stalls | | replaced in 87 s | 69 s |

**The second row is a cost.** A voter that has lost its seat is no help when it returns, so the arc waits for the first copy to end. No design that unseats it within the minute avoids that.
Among phones on slow uplinks that took up to 206 s, and if the newcomers die too [the arc needs a recovery](bugs/R914-unseated-voters-end-no-outage.md).

## What it gains

`refill-harsh` loses a fifth of its peers in a minute, with 3 standbys an arc. Times are from the last death. "Before" is f3b3159, whose cohorts were final only once all 19 could vote.

| Seed | Final, s | Most changes: before, now | All 19 can vote, s: before, now | GB copied: before, now | Seated copies too slow |
|---|---|---|---|---|---|
| 7101, tuned on | 52 | 4, 2 | 231, 219 | 29, 14 | 0 of 13 |
| 7103, tuned on | 50 | 5, 2 | 173, **186** | 29, 16 | 0 of 13 |
| 7104, tuned on | 55 | 4, 2 | 228, **326** | 34, 17 | 0 of 15 |
| 7102 | 49 | 2, 2 | 226, 207 | 26, 13 | 0 of 8 |
| 7105 | **80** | not run, 2 | not run, 271 | not run, 11 | **1 of 11** |
| 7106 | 50 | not run, 1 | not run, 198 | not run, 13 | 0 of 8 |

Seed 7101 was run before [R850](bugs/R850-last-change-passes-an-old-copy.md)'s second fix. Three goals are missed.

- **The minute, on seed 7105.** One arc changed just before its last dead voter's grace ended, and the next change came only at the backstop, 47 s later.
  The likely cause was seen on seed 7103: peers on full links seem to come and go, so voters never find the arc still. A shorter backstop would allow a third change.
- **One copy, on that seed,** took 273 s where 240 are allowed. It ran at about 30 Mbit/s even after its holders' uplinks came free. Why is not known.
- **All 19 can vote later than before, on two seeds of four.** A seat is tied to one peer, where it used to go to whichever copy ended first. On 7104 one peer with 50 Mbit/s got seats in two arcs, which need 320 s.

Peers behind NAT were first held back by the public voters' full uplinks. Letting their copies [use relays too](bugs/R912-learners-starve-seated-copies.md) took seed 7101 from 245 to 219 s. Having other learners yield gave 261.

## The floor

An arc refilled only to 22 holders. In `experiments/seats`, with 40,000 peers and copies of at least 180 s, as means of 40 storms; and in the last eight months of a year, with `-arcs 128 long`:

| Floor | Late arcs of 4,096: 5% in a minute | 15% in three | Stored TB: at first, later | GB copied to a peer a day, later (goal 0.15) |
|---|---|---|---|---|
| 22 | 2.15 | 104 | 109, 119 | 0.105 |
| 24 | 0.12 | 24 | 117, 125 | 0.121 |
| 25 | 0.05 | 9.7 | 121, 128 | 0.131 |
| **26** | 0 | 4.1 | 125, 132 | 0.141 |

Only 26 had no late arc. A peer then stores 3.3 GB on average, not 3.0. An earlier run of the model gave 0.21 GB a day in a ring's first week.
Bytes moved are 2.29 times what leavers held, past the model's older goal of 2.2. With every place filled, the rule that took back a returning holder is deleted.

| Scenario | Result |
|---|---|
| `refill-scaled-26`, seeds 7101, 7102 and 7104, before R850's second fix | `settles` held, in 52, 53 and 45 s |
| The same, seeds 7103 and 7105, after it | settled in 54 and 52 s. Seed 7103 had found R850 |
| `thrash`, seeds 7101 to 7103 | nothing bounced |
| A fifth lost, where each peer has 1.55 or 1.7 fair shares and arcs have 100 MB; 5 runs | `settles` held |
| The same with 1.4 shares | nothing was copied, and dead voters kept their seats. The check found no peer that offered and had room |
| A 30% cut for 5 minutes, with arcs of 300 MB; 1 run | final within the minute of the cut, and whole after 80 s. Settled 20 s after the healing |

`home-refill` already starts arcs with 26 holders, so it has no variant. It was not run.
