# Seats from signed reports

## The problem

Voters approved a coordinator's plan unless they could disprove it. Tests with a hand-played coordinator showed what that allowed: four liars of 19 got seven
seats in 40 s, a repeated false plan redrew juries until live phones were sworn absent, and the ring's farthest peer got a vacant place. The same poll gave any
standby a veto: two contacts with one number, or a readiness shown to the coordinator alone, froze a cohort until churn stopped the arc. Thirteen waiting rules
decided when a change was due.

## Options

| Option | Verdict |
|---|---|
| Keep a roster in the arc's state, changed by entries that each voter checks against its own watch | Not built. A voter that has not yet seen an absence must refuse the block, and a refused block costs a failover, so the coordinator would need a poll again. It also adds stored state that copies, splits and recoveries must carry |
| Each voter signs the whole cohort that it wants, and q must match | Not built. A standby that answers half of the voters splits them for ever |
| Each voter signs facts, and the ending block carries q reports | Built. A block's validity is then a pure function of the block, and nothing new is stored between epochs |

The reports are an eighth field of `wire.Block`, left out of the encoding when empty, so blocks that the first release stored keep their hashes.

## Thresholds

`models/seats.pml` was written before the code. One threshold for every fact fails either way:

- With f + 1 for absence, the liars and one honest voter that is cut off unseat a live member.
- With q for a standby's readiness, a lying coordinator picks seven honest reports and six of its own, and so hides every standby but its accomplice.

So facts that remove or admit need q, and readiness, which a peer only says of itself anyway, needs f + 1. Leaving a report out can then only delay a change.

A phone cannot ask another phone, and the overlay's jury of three can be captured. Answers are now signed and relayed by f + 1 voters. A liar can drop one but
not forge one, so there is nothing to vote on.

## What went wrong on the way

- **Holding back new voters during a wide loss.** The old rule copied only for arcs in danger. Voters disagreed on whether the loss was wide, so a stranger
  got q reports as a standby but not as a voter, and small rings settled after 80 s. The promise also asks for the nearest live voters inside a cut. Now only
  standbys are held back.
- **Only voters kept a watch.** A change forced at 45 s brought in new voters, who began a dead member's 30 s again. 32 of 300 seeds of 18 peers settled after
  61 to 73 s. Standbys and invited peers now watch too, and none of the first 130 was late.
- **Every invitation prompted a fetch.** With 19 voters asking, a standby on a saturated link was sent the same blocks several times.
- **Comparing two readings of the clock within one round.** They are equal in the simulator and never on a real host, where no question was repeated. Only
  the tests on real sockets caught it.
