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
- **Real copies broke the bound of two changes.** Once the lab charged for declared data, `storm-join`'s copies took 40 to 80 s and ended one by one. One arc in 32
  changed three times, on each of three seeds. Holding a ready newcomer back for the others then made it late on two of them. What worked was a grace for copies: the
  first change waits 45 s from the join, and so takes everything that is not slow. Only slower newcomers wait for each other. With copies of many minutes and very different
  links, no rule can keep both the 60 s and the two changes.
- **Guessing whether a wide loss was a cut from who had joined since.** Young voters saw the loss late, so `growth` ended with 4 arcs of 16 short of standbys. A cut makes
  the ring smaller and a replacement does not, and the size estimate already says which. None is short now.
- **Every voter asking through every relay.** In a cut of 320 busy peers that added 4% to the CPU, and recovery went from 4 s to 12 and 18 s on a ring with none to spare.
  A question now takes the likeliest route, and all routes only after that fails and again before a grace ends. Invitations fell from 2.6 to 1.4 kB/s a peer. The cost of
  each voter finding out for itself remains: the first release's coordinator asked alone.
- **A learner forgot itself.** A newcomer that was seated, but could not get the last blocks for two minutes, dropped the arc when its invitations lapsed and came back
  without its vote history. Twelve of them stopped the arc. A test had passed by two seconds.
- **Leaving a report out could do more than delay.** The searching liar found that a report both named a ready stranger and allowed the cohort to shrink. Liars named only the
  retirement, the stranger fell short of q, and 19 voters became 18, which bear one liar fewer. A report that names a stranger for a vote now forbids shrinking. The model has no retirements.

## Against the model

`experiments/seats` predicts 0.04 GB for each peer a day on `home-day`, or about three whole copies in a run. The one run made none, and moved 27 MB where the first release
moved 119 GB. The model's 30% fewer changes of voters came out as 36% fewer handoffs, and 34 changes for the busiest key in place of 66. One seed cannot confirm a mean of three, so
the model's figures for a week and a year stand unconfirmed. In `cut-random`, seating the nearest live peers during the cut was expected to move more than holding them back. It moved 1.8 GB against 2.6, probably because
fewer standbys are made.
