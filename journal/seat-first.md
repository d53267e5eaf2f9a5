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
