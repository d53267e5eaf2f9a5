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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Who holds an arc

A peer is eligible if it answers, is not leaving, revoked or barred, runs the arc's rules, and offers a reach that covers the arc's centre.
The 19 nearest the centre vote. If fewer than f + 1 of them accept connections, the nearest that do take the farthest seats.
Up to 13 other holders stand by. A smaller ring uses every peer.

**Seats are filled from standbys, and standbys are refilled slowly.** No peer votes without a whole copy. A stranger is sent a copy only if it is due a vote, or the arc has fewer than 32 holders, counting those that have been away for under 3 minutes.

| When nobody can take the seat of a voter that is | the cohort |
|---|---|
| absent | keeps it until a copy ends, so that the voter helps again as soon as it is back |
| offering less reach than the arc needs | keeps it, and that peer's `status` warns |
| leaving or revoked | shrinks, if a super-majority of the rest answer when asked, and one of those accepts connections |

One that offers too little also keeps its seat if it is one of the last 4 that accept connections, and no nearby peer could relay for the rest.

### Wrong clocks

A voter refuses blocks whose time is far from its clock. So a peer declines an arc once q of its voters' clocks have been over 5 minutes to one side of its own for 15 s. One that is slow by less, but by over 30 s, only warns: the arc may need it.
It is then relieved like a voter with no room, but does not count as able to vote meanwhile. It offers the arc again once the gap has halved, which is no churn, so it may have no vote until a voter is lost. With f + 1 such voters, its `status` warns.

A newcomer asks the voters for their clocks before it first says that it is ready. A member asks when its clock is set, or when the arc's newest block does not suit its clock: in an idle arc, once an hour.

### When a cohort changes

**Sound voters give way to nearer peers only within a minute of churn, and at most twice.** Churn is the going of a member that has or is due a vote, the coming of a peer that is due one and lacks it, a split, or the end of a pause of over 17 s. A voter's absence of under 15 s is none, nor is a stranger's silence.
A peer whose copy ends later, whose offer grows or whose bar ends stands by, and takes its vote at the arc's next churn. One that has dropped the arc before is not even sent
a copy until then, unless the arc is short of holders. One that shed it, by withdrawing its offer, remembers that across restarts, and waits until a voter is lost. Each loss calls one back, and a seat that has had no ready taker for 5 s calls all that are due a vote.

Safety comes first. However long ago churn stopped, a ready peer takes a seat that is empty, or whose voter is absent, leaving, barred or out of room.
So does one that accepts connections, if only 3 voters or fewer do.

**A voter reports a change only once a super-majority of the next voters have just shown that they can vote.** It asks when the change falls due, and an answer is good for 5 s.
A peer that lacks over 1 MiB of blocks does not count, unless it has just caught up with its last such backlog, and so keeps pace. After 5 s the change is made without it.
The answer waits for a sync, so a peer whose disk hangs gives none. If that peer is leaving, it says only so, after 5 s.
Unless the cohort shrinks, it is enough to hear from as many entrants as make up for the running voters that go and for a larger quorum. So nobody is asked before a lost voter is replaced.
If the cohort shrinks, or a running voter that accepts connections goes, another that does must answer.

A silent voter's grace is 30 s. One that has lost its copy counts as silent. A newcomer that is copying has 45 s, from the join or the absence that gave it its turn. The second change waits for every copy that it would not seat.
Nothing is waited for beyond 47 s after the last churn, nor beyond 47 s after a voter fell silent and the voters last changed. A voter that still answers the overlay does not count towards the four.

After churn stops, one change may therefore come early. The next comes when all of the churn is known, and is the last.

Newer rules take effect as soon as every member, present and next, can run them. Once the voters all can, a standby that cannot loses its place, and no such stranger is invited.

While a peer has lost 15% of its contacts, for up to an hour, it takes that for a cut. It keeps its reach unless it is short
of room. Unless the ring has not become smaller, it also splits nothing and goes on counting absent holders. Votes are filled as usual.

### Splits

A round costs about the same whatever it carries, so few wide arcs are cheaper than many narrow ones. But peers take arcs whole, and arcs never merge.
An arc splits as soon as q voters each find one of these. Both halves keep the same members until their first handoffs.

| The arc | With the default `arc_peers` of 64 |
|---|---|
| spans over 1.2 times `arc_peers` | 77 peers |
| has over 128 MiB for each of those, without its request ids: at least 2 GiB, and at most 8 | 8 GiB |
| is *cramped*: it takes over 40% of this voter's budget, or for a minute too few peers have offered it to fill its places | only if it has over 256 MiB, and spans over 19 peers |

Arcs reach a limit of size or room together, so each then waits its turn: up to 31 minutes, with neighbours far apart. For size or room, each half must get at least a sixteenth. Room narrows an arc to a quarter of `arc_peers` at most, and never below 16.

### How a change is agreed

1. **A hint says whom to ask.** It comes from the overlay or from another voter, usually the coordinator, and is never believed.
2. **Each voter asks that peer itself,** and the peer signs its answer: ready, behind, willing, declined or leaving.
   A peer is ready only while the voter keeps every block that it lacks. The voter prunes none of those while the answer counts, unless its disk is short.
   Absence is counted from a voter's own first unanswered question,
   and only while it can hear a super-majority.
3. **A stranger copies the arc once f + 1 voters have invited it,** and have given sizes that fit its budget. It declines to a voter only on the size that this voter gave.
   Once it has said that it is ready, it stays for 32 s, even if it is told to leave.
4. **Once the voters' reports would make a change, the coordinator polls them.** It puts only their fresh answers in a block, and every voter works out the next cohort from them.

| A fact counts if it is in | Facts | Why |
|---|---|---|
| q reports | a member is absent, unwilling or leaving; a stranger is ready and due a place; a split; newer rules | liars cannot make one up, even with the help of voters that are cut off |
| f + 1 reports | a standby is ready; a stranger is, if q reports name it or a farther one | any q reports have that many honest ones, so a coordinator cannot skip a nearer peer by its choice of reports |
| f + 1 reports | a stranger is invited, and nearer than one that is admitted | it keeps its rank among the standbys' places, and takes one if any report calls it ready, unless a member would give way for that. So old reports get nobody past it |

| If | then |
|---|---|
| the overlay calls a nearer stranger down | it is asked anyway, and keeps its turn until it has been silent for 2 s (15 s if the overlay calls it up) |
| a candidate declines, or is not ready after a minute and a second for each 100 KiB | the next is invited too. A ready standby fills a seat meanwhile. After twice that time it is left alone for 5 minutes, or until any stranger is wanted |
| a stranger has been invited for 5 s and has not begun to copy | the voter tells the others of it, since they may not know it |
| a voter has for 15 s reported a peer ready for a vacant seat, or that peer has twice broken off | the next is invited and named too, for up to 14 strangers that were reported ready |
| a seat has had no ready taker for 5 s | the arc wants 25 holders that are present, in case those on their way are liars |
| a voter is lost, and every known peer has declined | the voters plead with the nearest, one for each seat. It takes the arc if that fits its room in the whole budget, and all of its arcs fit in 90% |
| too few willing peers are known | each voter searches as far as any peer may offer the arc from: until every seat has a candidate, and for standbys or peers that accept connections a minute in each 15 |
| a stranger lies beyond twice the most reach that a peer may offer | it is never invited |
| the coordinator has made no change 5 s after the reports | they go to every voter that could coordinate, and any of those shows all voters that a change is owed |
| a change is owed | each coordinator has 5 s to make it, and cannot choose who follows it |
| two endings running leave an unfit voter seated | its voters ask for the next coordinator |

A peer that loses its place follows the arc for 2 minutes more if it has room, and then keeps a spare copy.

### Limits

- Clocks are only compared with each other. If q voters' clocks are over 5 minutes wrong together, the arc's other holders decline it, so it replaces no voter until they are put right. If more than f go wrong before they are relieved, it may stop until they are put right.
- A standby fills an empty seat while a nearer stranger is still copying, and keeps it until the next churn if that copy takes over 45 s. Liars can always say that they are ready in time.
- In a nearly full ring a dead voter keeps its seat, since no peer is asked for more than it offers. `status` and `health` then say to add peers or capacity.
- With no standby left, a voter that is lost, leaves, is barred or is out of room keeps its seat until a copy ends. Each copy that ends can then make a change of its own.
- Three liars that fall wholly silent cannot be told from a real danger. A voter that is away for 2 s meanwhile can lose its seat to the nearest standby.
- A peer that is over 48 peers from an arc's centre and from each voter is found only by a search, which can be 15 minutes away. It then stands by until the next churn.
- A voter that is far from its arc relies on strangers to tell it which peers are there.
- Lying standbys and strangers delay a replacement: by about 15 s for each three that tell only some voters that they are ready, and by a candidate's full time for each six that never finish a copy, after the first six.
- A voter that seems absent to only some voters can have them send copies to about 17 strangers. An accomplice among the 32 nearest willing peers can then become a standby while nearer ones are still copying.
- A peer that has lost its disk does not know which arcs it shed, and is invited like any newcomer.
- A peer that keeps coming and going waits no longer each time, since its arcs must settle within a minute.
- An arc says `full` until the handoff if more than f voters go from 90% to 95% of their budgets within some seconds.
- Up to f voters with no room do not make an arc `full`, or liars could. If nobody relieves them, they store all that apps write to it, past their capacities, and their own `status` warns.
