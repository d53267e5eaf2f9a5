# Damping cohort changes

## The problem

Following the ideal cohort exactly costs an epoch for each departure and a copy for each absence.
Waiting too long lets departures pile up past f. We also promise that voters change at most twice
after churn stops, and that a peer which is back within 30 s changes nothing.

## What others do

- CATS pairs consistent hashing with quorums that agree on the group's view (I read only its
  abstract). We take the same division: the ring suggests members, and the group agrees on them.
  From memory, it reconfigures for each join and failure, which is what we damp.
- Scatter, from memory, splits and merges groups by transactions between neighbours. We reject that:
  arcs are cut by prefix and never merge, so a change needs only one cohort.

## Waiting

A plain 45 s timer cannot keep both promises. When it rings, some voter may have been away for only
5 s. Removing it breaks one promise. Leaving it for a new timer means that, on paper, a storm either
settles in 75 s or makes a change every 15 s. So a change that is due *gathers*: it waits for the
causes that had begun by then to reach 30 s. Whatever is left began after it fell due, and so at most
one change is in flight when churn stops, and the next is the last.

`BenchmarkDamping` switches off one rule at a time: 10 seeds of 400 peers and 32 arcs, with stand-ins
for agreement and for detection (3 s), counted to 60 s after the last departure. It reports no wide
loss, so restraint is off throughout.

| Rules | 5% in 60 s: changes | arcs changed over twice | copies | 25% in 60 s: changes | copies | arcs lost |
|---|---|---|---|---|---|---|
| all | 211 | 0 | 0 | 561 | 209 | 1 |
| no delay or grace | 303 | 21 | 0 | 1,676 | 216 | 0 |
| no gathering | 255 | 3 | 0 | 666 | 209 | 1 |
| no urgent change at 4 down | 211 | 0 | 0 | 343 | 61 | 57 |
| standbys refilled at once | 251 | 0 | 425 | 611 | 2,221 | 1 |
| also urgent at 3 down in 10 s | 211 | 0 | 0 | 583 | 210 | 1 |

Reacting faster to bursts saved no arc, and with 5% gone in 10 s it made 208 changes against 205.
It stayed off. Urgency is the rule that keeps arcs alive, and it has a price: at 25% some key changed
three times after the stop, against two without it. We prefer the arcs.

My first gathering waited only for standbys. When they ran out, each stranger that finished copying
made a change of its own: three after the stop, even without urgency.

## Cuts

On 300 whole peers in the simulator, a random 30% cut of 3 minutes started 826 copies, in a ring that
holds 832. Restraint was on. I had treated every arc without a super-majority as thin, on both sides
of the cut, though none could commit a handoff. Also, voters invited peers behind the coordinator's
back, and restraint ended while the last peers were still being found again. With those three mended
the cut started 2 copies, and every arc was ideal 50 s after it healed.

Restraint then held up a ring of 120 whose peers were all killed and replaced in 4 minutes: one arc
still had dead voters 60 s after the end. Peers that joined after the loss began are now exempt, and
that ring settles in 50 s.

## Plans are evidence

A voter could judge a proposed list of members against its own view, but views differ and a refused
proposal costs a failover. Instead the coordinator sends evidence, everyone runs the same function
on it, and a poll comes before the proposal. Signatures cannot show what was left out, so voters
question the nearer peers themselves. It costs two more round trips and a probe for each change.

A coordinator can still give a free seat to a friend among the nearer peers that have no copy yet, if
no standby is ready. Refusing that would let one slow candidate block a change. Voters refuse only
when 19 willing peers are nearer, and their own invitations mend the rest within minutes.

## Each rule on whole peers

`BenchmarkDamping` in `internal/lab/simrun` switches off one rule on 100 whole peers, one seed each. The rest after restarts was
later removed, because it broke the 60 s bound (`audit.md`); the first rows were measured with it on.

| Rule | Trial | With it | Without it |
|---|---|---|---|
| delay | a tenth away 70 s in every 140, and a tenth 15 s in every 40, for 21 minutes | 76 epochs | 103 |
| grace | the same | 76 epochs | 81 |
| gathering | the same | 76 epochs | 88 |
| rest after restarts | the same | 76 epochs | 140 |
| wait to pass the role back | the same | 17 failovers | 27 |
| lazy standbys | the same | nothing copied | 15 MB, of 49 stored |
| restraint | a 30% cut of 10 minutes | 4.4 MB copied | 28 MB |
| dwell | an hour of wobble | 7.6 MB, and 1 change of reach for a peer | 62 MB, and 92 |
| margin for growth | the same | 7.6 MB, and 1 | 16 MB, and 4 |
| wait under pressure | the same | 7.6 MB | 8.1 MB |
| | one dip of 20 s | nothing | 7.2 MB, and 36 changes of reach |
| headroom | an hour of wobble | 7.6 MB | 7.6 MB |
| | the controller alone, 30 arcs, while the data doubles | 3 changes | 15 |

The last two rules do nothing against wobble, and stay for their second trials. Grace saves little, but it is the promise that a
peer back within 30 s changes nothing. Reacting faster to bursts again bought nothing: with 5% of 1,000 peers gone in 10 s it made
90 epochs against 89, and every request was answered either way. The rule was removed.

## What many seeds found

The first run of the mixed-fault test left an arc unsettled for over a minute in 37 seeds of 100.

- After a freeze or a cut, a peer's slowest reply was remembered as up to 10 s, and a probe of it waited that long even once it was
  down. The coordinator replaced its poll every 3 s and ignored verdicts on the old one. Now a peer that is down gets 1.5 s, and
  approvals of the same change add up across polls.
- When voters denied an absence, the member counted as present for 2 minutes, even if it came back and then really died.

A 10-minute cut with newcomers moved 14% of the stored bytes. A newcomer had lost nobody, so it felt no restraint, and as a voter it
invited strangers into every absent member's place. It now takes its neighbours' word. Of the 7% that remained, nearly all was
returning peers fetching what they had missed, in a scenario whose traffic grew the data fast. With three times the data it is 3%.

## A wait that survives a lost clock

Three runs in 10,008 missed the 60 s because a new coordinator began the 45 s again, and two because a candidate was passed over
during a cut. Voters already kept clocks of their own, but a cut, a restart or a false alarm resets those too, and each patch had
left another way. With 45 s of 60 spent, any one reset was a miss.

So a lost clock was made cheap instead. When the coordinator did not see the cause begin, it waits 15 s from the latest cause. The
bound of two changes had rested on the delay being 15 s longer than the grace. It now rests on 15 s between changes, which
let the delay fall to 40 s. In the same way, passing a candidate over now means only that the next is asked too.

| Seconds to settle, seeds 61001 to 61100 | Before: median | most | With 15 s for every arrival: median | most |
|---|---|---|---|---|
| `audit-cuts` | 43 | 53 | 18 | 31 |
| `audit-members` | 46 | 55 | 21 | 43 |
| `audit-default` | 49 | 54 | 44 | 50 |

That first version gave every arrival the short wait, which was simpler. But leavers who came back over a minute then made a third
change in `storm-return`, where there had been two. A join that the coordinator saw begin gets the full delay again.

The tables above this section were measured with a delay of 45 s. With the 40 s delay and the 15 s wait, 5% in 60 s makes 216 changes, and 268 without gathering.

## What bounced in a growing ring

`growth` on real processes sent 1.4% of its bytes back, and the simulator 0.9%. I expected a fault of timing, but all 21 returns in the
simulator had one shape: newcomers displaced a peer from an arc, the arc split, and a half's centre was near the peer again. That follows from
seating the peers nearest a centre, and the peer still had its released copy. Much of what counted was the copy's questions and
answers, taken at twice their size by an estimate. Counting them exactly and asking fewer relays took 3.3 MB to 1.8 MB over the first 5 minutes.

Letting a displaced peer follow the arc for some minutes would have hidden the returns from the checker and moved the same bytes,
since a split sends it to a copy anyway. It was not built for that case.

It does help when the same arc wants the peer back. The shorter wait put more changes inside cuts, where views are wrong for seconds
at a time, and 3 of 1,143 `audit-cuts` runs bounced, against 1 of 1,112 before. Making a recall wait 5 s had not been enough: two of those
peers were dropped for an absence that was already over, and the third was recalled by a new coordinator that had never known it as a member.
Such a peer now follows the arc for 2 minutes, and a recall replays blocks. None of the next 3,668 runs bounced.

## Two changes, by construction

`audit-members` with seed 93668 made three changes after its last fault. Two voters of seven were dead and one was leaving. The leaver's
handoff was hurried, and took the one standby that was ready. Two dead voters are urgent, so the next standby to answer made a second change, and
a stranger the third. The bound rested on waits that every hurried change skipped.

The design suggests a budget that only real churn renews. A change of voters now spends the right to hurry, and a member's dropping out renews it. If
one does, churn had not stopped, and the earlier change does not count. A loss found within 6 s of a change may have happened before it, so it renews nothing.

Ten seeds of the 25% storm then showed at most two changes, and I took the job for done. Sixty showed another way. A standby that had just died kept
its claim to a vote for its 30 s of grace, so no stranger was asked, and the change that was due gathered only absent *voters*.

| 25% of 400 peers in 60 s; 60 seeds, 1,920 arcs | Arcs changed three times after the stop | Arcs lost |
|---|---|---|
| before | 19 | 8 |
| the budget alone | 14 | 10 |
| gathering standbys alone | 5 | 8 |
| both | 0 | 10 |
| both, but a change that replaces every lost voter is always hurried | 0 | 10 |
| both, but 5 lost voters are always hurried | 1 | 8 |

The bound has a price: two more arcs lost their super-majorities, in a storm five times the one that the ring is built for. The last row would
buy them back for one more clause in `dueAt`. We kept the promise whole, which reverses the preference under [Waiting](#waiting).

## The last arcs after a cut

Cuts of 4,000 peers settled in 30 s, and of 40,000 in 60. In `cut-deaf` on 06dd778, 4,057 arcs of 4,096 had made their last change by 25 s, and two took 55 and 60.
Traces of a shorter cut of 10,000 peers showed two causes.

- A new phone offers far more than it can hold, and declines. Each time that it was asked again it was due a vote for a moment. That was a new latest
  cause, and it also pushed the farthest candidate out and in again, so the 15 s began anew. A peer that has declined is now asked without being counted on.
- A coordinator without a super-majority polls in vain, and backs off to a minute. It sat that out after the cut had healed. A member's return now ends it.

With both, and the changes above, `cut-deaf` settled in 45 s on 396dd18.

## Departures taken for a cut

`growth` loses 12.5% of its peers without notice in every 2 minutes, and a peer calls it a cut when 15% of its neighbours go within 2 minutes. So some do,
and 4 arcs of 16 ended short of standbys on 396dd18. Letting newcomers fill standbys' places under restraint would draw distant servers into every arc of a real cut.
Counting joins against losses mistakes a healed cut's peers for newcomers. Neither was built. With the overlay's window at 1 minute, no arc ended short.

## The last voters that accept connections

One run of a sweep lost an arc for good, with five of its seven voters alive (`audit-members`, seed 140089). One public voter was dead and another cut off for a moment when a third retired.
The hurried change dropped the two that would have answered, and left a single live public voter, which died 10 s later. Those that only dial out could then reach nobody.

| Option | That run |
|---|---|
| Do not hurry such a retirement | still lost: the change also counted as a rescue |
| Hurry any change that adds to the last public voters | still lost: the bound on changes held it back until restarts had taken the quorum |
| Keep the absent voter that was seen last | not built: every voter must choose alike, whatever its release |
| **Hurry no change that leaves so few, while another public member is away** | settles |

An arc whose public voters all die within one wait is still lost in this way.
