# Busy hosts

Two rings of 40 real peers shared 8 cores of which 28% were stolen, and one left 507 of 895 writes unanswered. Coordinators were deposed 3 to 14 times in such runs, mostly for overdue entries.
We took short pauses and changes of coordinator for the cause. **The simulator shows that failure only when the cores are too few for the load.**

## Pauses alone

A class's `paused` and `pause` now take a share of each simulated peer's time away, in pauses of exponential length. These runs are `home-storm` on 40 peers and 4 arcs, with no storm or churn, and a quarter of the time taken.

| Mean pause | Runs | Coordinators deposed | Writes unanswered | Write p99, ms |
|---|---|---|---|---|
| 10, 50, 100 and 200 ms | one of 90 s each | 0, 0, 1 and 0 | none | 410, 736, 1,210 and 1,600 |
| 300 ms | two of 60 s | 1 and 3 | none | 2,360 and 2,290 |
| 400 ms | one of 90 s | 5 | 19 of 2,320 | 4,830 |
| 1 s | one of 90 s | 25 | 322 of 2,320 | ∞ |

Nearly all complaints were of silence, unlike the real runs'. At 400 ms the losses came in one spell, in which a coordinator and its heir were both stopped for seconds.
Real peers that were stopped by signals, in four groups, for a mean of 100 ms, answered everything and deposed nobody. In two groups and for 300 ms, so that no super-majority could do without either group,
they deposed two coordinators and left 17 of 1,125 writes unanswered. That machine was also fully loaded by other work.

We also suspected the host's disk. Stalling all voters' syncs together, for up to 2.5 s, gave 6 to 10 complaints of overdue entries a minute, and no change of term or failed write.

## Too few cores

That ring takes 2.7 simulated cores if it can have them. With `--cores`, and pauses of 100 ms as well, on three seeds:

| Cores | Writes unanswered | Write p50; p99, ms |
|---|---|---|
| 2 | none, and no read | 497, 622, 484; 1,220, 2,000, 1,110 |
| 1 | 45%, 43%, 32% | 4,240, 3,860, 2,570; ∞ |

One core gives what the real runs showed: complaints mostly of overdue entries, about four depositions, and `serves` broken. Blocks fall from 16 a second in each arc to one, a transfer outlasts its client's 5 s,
and those that wait for its keys follow. So with a quarter of the CPU gone the ring serves, and with three fifths gone it does not. We cannot show that the real host was that short: by the peers' own use it should have been just full.

## What failed

Both changes are in [experiments/cpu](../experiments/cpu/README.md). The pacemaker is as it was, so a dead coordinator is replaced as soon.

| Change | Result |
|---|---|
| A voter allows twice its own longest recent pause | At 300 ms, complaints of silence fell from 85 to 39 and depositions from 4 to 2, with every request answered either way. In 18 runs with pauses of 500 to 900 ms, neither build deposed anyone after the first 10 s. Eight times a mean that takes an eighth of each sample already is the last pause |
| Read rounds' gaps grow with the lag. On one core they outnumbered blocks six to one | Two of the four seeds that we tuned on went to no write unanswered. Three others left 1,818 in all, against 1,802 without it. Longer gaps did no better. Such a ring either copes or collapses, so one seed says little |

`TestAHostThatLosesAQuarterOfItsTimeKeepsItsCoordinator` guards what holds. A voter that has not yet seen a pause of its own still complains of a coordinator's first long one.
