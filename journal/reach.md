# Reach without thrash

## The problem

A budget that wobbles across the size of a whole arc makes a peer drop and fetch that arc for ever.

## What others do

- Swarm's bee issue 4659 (I read the opening report) shows a storage radius going between 10 and 11
  for hours while the data only grew. We take the warning: shedding must not look like new room. The
  budget counts the store's own bytes, and the ring's size in bytes comes from certified arc sizes.
- Holochain's `ArqStrat` (its docs.rs page) has every peer resize its arc to keep the coverage that
  it observes within a band. We take the band and reject steering by neighbours' coverage. A smaller
  offer is only a request, and the cohort releases a voter when it has a replacement.

## The choice

Shrink only on real pressure, and aim at 70% of the lowest budget seen during it. Pressure drains
eight times slower than it builds, since a timer that resets would never notice a budget that dips
for 15 s in every 30.

Grow only when 1.6 times as much is affordable throughout a dwell. A swing of 20% each way spans
1.5, so it cannot do that at any period. The margin is measured from what was affordable at the last
shrink as well as from the reach: arcs come whole, so dropping a large one can leave the reach far
below what the budget seems to buy. A second tier takes gains of 15% that last an hour, which the
first would waste for ever.

## Numbers

`TestADayOfWobbleChangesReachAtMostTwice` runs the controller alone for a day in 96 cases: sine and
square waves with periods of 30 s to 20 minutes, 2 to 10 arcs, and 55% to 110% of the mean budget in
use. An arc moves as soon as the reach says so, which overstates the undamped figure.

| | Arcs moved | Changes of reach for one peer |
|---|---|---|
| damped | 161 | at most 2 |
| no waits, margin or headroom | 592,872 | not counted |

The rules were measured together, not one by one.

On 24 whole peers in the simulator with 2 MiB each, writes got `full` with a peer at 98% of its
budget, reads went on, and writes worked 3 s after the budgets were raised.

## `full` beside empty servers

In the first whole storms, writes got `full` while 500 GB servers had room. There were two causes.

The scenarios gave phones one fair share of a data set that their own traffic multiplied, where a real ring grows by under 1%.
Real ballast costs too much to simulate, and scaling the links down with the data would slow the votes too. So a lab's charter now
declares bytes that nobody holds, which needs no switch in the product.

The product waited a minute at 90% of a budget and 45 s more for the handoff, while `full` comes at 95%. That wait is for budgets
that dip. Data that has grown does not come back down, so it now sheds at once, and the cohort hurries for voters with no room.
`hot-account` kept its tight budgets, and no longer gets `full`.

One bounce remained under wobble, of 0.9% of the stored bytes. A peer took a new arc while its budget was high and shed it a minute
later, so the arc returned to the peer that it had displaced. New arcs must now fit the last hour's lowest budget.

## `full` while budgets dip

On 300 real peers, `thrash` refused 61 of 24,857 writes as `full`, and the simulator refused none. Positions come from signatures, so
the two rings differed. With Ed25519 in the simulator, and so the same positions, the first 4 minutes had 72 refusals.

A peer said that it had no room as soon as its budget fell, but waited a minute before it shed anything. With a third of the peers
wobbling, 7 of one arc's 19 voters can be low at once. Shedding at once would end that, and bring back the cost of every short dip. So
the claim waits instead: for as long as shedding takes, the last budget that had room stands. The same run then had no refusal. The price is
that a ring whose budgets have all been cut takes writes for 130 s more, up to the old budgets.

## Rules that had not been measured alone

| Rule | Trial | With it | Without it |
|---|---|---|---|
| doubling the dwell | the controller alone, a day of budgets that halve and double every 30 minutes | 7 changes | 48 |
| the shorter delay for a growing cohort | 60 peers join 4 founders in a minute | settled in 19 s | 25 s |
| changing once an arc is calm | the same | 19 s, 10 epochs | 37 s, 12 |

## A founder that holds no arc

In the lab, a founder can start with a reach that covers no arc. It then knew nothing of the ring's bytes, took the ring for empty, and
after 5 minutes offered the cap. At 4,000 peers that made 180 changes of reach in `cut-stretch`, and a third cohort change in `storm-join`.

The first idea was to derive the ring's bytes from the founder's first reach. But a reach of nothing gives an infinite ring, and such a peer
could never use a larger budget. Instead its first budget is the mark that growth is measured from, as after a shrink, until it holds an arc.
That needed no new field on the disk.

## Offering what a peer will not take

In `thrash-hour` one arc of 4,096 never settled. A wobbling phone offered two arcs and held one, so it felt no pressure and its offer
stood. When others shed, it became due a vote in the second, and declined because that would not fit its lowest budget.

| Option | Why not |
|---|---|
| Take whatever is offered and fits now | That is the bounce of 0.9% above |
| Count offered arcs as pressure | A peer still holds back for an hour after one short dip |
| Trim the offer at every dip | A second change of reach for most wobbling peers, for arcs that never want them |
| Withdraw after any refusal for lack of room | Every new phone would change reach in a cut, and a made-up size would silence a server |

So the peer withdraws when it is invited, and only if its budget's fall is the reason. It shrinks to the arcs that it holds, which moves
nothing, and it believes no size above twice its largest arc's. An offer has no holes, so an arc that is nearer than a held one cannot be
withdrawn. That one is taken if it fits now: the next dip sheds the farther arc, and the new one does not bounce.

## A wiped phone takes two arcs

`restarts` kept every promise at 4,000 peers, and at 40,000 (53545fd) it bounced 1.6% of the stored bytes. I first suspected the full disks,
since 1,600 peers have them and reach changed 1,684 times. That was chance: the changes were of the 800 wiped peers.

A wiped phone offers the whole ring and holds nothing, so it accepted a neighbouring arc a second before it found its own. A candidate's copy
causes no pressure, so it was seated 40 s later, shed the arc at once, and the peer that it had displaced came back. Three wiped phones in four did
that. A candidate now gives up its copies as soon as it holds 90% of its budget. With 19 phones wiped among 625 peers, 197 kB bounced before, and none after.

At 4,000 peers the arcs are too large for most phones to hold one, which hid this and caused the founders' fault above. Rehearse at 2,500, 5,000 or
10,000, whose arcs are as large as at 40,000.

## New phones that are seated late

At 40,000 peers, six arcs of `storm-join` and two of `restarts` changed voters 95 to 185 s after the last fault. Each seated a phone that had joined long before, and that
began its copy only then. The likely cause, which was not traced further: a new phone offers forty arcs and has room for one. It copies for the first arc that asks, and
if a nearer joiner then takes that place, it follows the arc for 2 minutes more and declines the others. They ask again after a wait that doubles.

This is not mended. A copy that is no longer wanted could yield to a new invitation, and a peer that gains room could tell the arcs that it declined. Correcting a first
offer as soon as the peer has seen one arc's size would remove most of the invitations, but costs each new phone a change of reach in the middle of a cut.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Reach

A peer's budget is its capacity, or if that is less, its store's size plus the disk's free space less
a reserve of a tenth (at most 1 GiB). Its reach is 70% of the budget over the ring's unique bytes,
and at most 16 fair shares of 32/N. It never grows past the whole arcs that fit in 80%.
A new peer offers the whole ring until it knows the ring's size, and what it can afford once voters have told it an arc's. A founder that has never held an arc offers more only if its budget grows.
A peer that has given up its last arc asks a neighbour each minute how large arcs are, and offers again once one would fit.
The offer outlasts a restart. A peer on a metered link offers nothing.

| Share of the budget | Effect |
|---|---|
| an arc would take it over 80% | the invitation is declined. For an arc beyond those that it holds, a budget that has risen by under 60% counts at its lowest of the last hour. If only a fall in the budget keeps such an arc out, reach shrinks to the arcs held |
| over 90% | spare copies are deleted; reach shrinks to the nearest arcs that fit in 70%: at once if the data grew, and after 30 s if the budget fell |
| over 95% | the peer signs that it has no room: at once if the data grew, and if the budget fell, only once it has had 105 s to shed. With f + 1 such voters, writes that grow the arc get `full` |

Reach grows when 1.6 times as much has been affordable for a dwell of 5 minutes, or 1.15 times as
much for 12 dwells. The dwell doubles, up to a day, each time reach shrinks after growing. An offer
that is more than twice too large but causes no pressure is corrected after 10 minutes, without
giving up an arc.

### One arc's room

A captured arc can be as large as it likes, so no arc may have all of a peer's free room. Each arc that the peer holds has a share
of the budget, by its width, and **half of what it lacks of that share is kept for it**. Shares are worked out from the whole ring down, so splitting gains nothing.

| The peer's other arcs | One arc may take, of 95% of the budget |
|---|---|
| none | all |
| as large as it is | its share |
| one, empty | 75% |
| three, empty | 56% |

The shares of the budget above apply to each room too. A peer declines an arc that would pass 80% of its room, or would put another past 90% of its own.
Past 90% it sheds that arc alone, and declines it until it has had room for a dwell, or shrinks its reach if the budget is 80% full. Past 95% it signs that it has no room, for that arc alone.

It takes copies and fetched blocks until its arcs are past their rooms by a sixteenth of the budget in all. Beyond that it takes only blocks whose entries a voter would admit, or would have an hour ago, before a revocation.
A copy then waits, with a warning, until the capacity is raised, keys are deleted, or the council widens the room with `ringcohort room ARC SIZE`.
A peer that has lost its disk keeps no room for the arcs that it is getting back, until 10 minutes after their copies end.
The peer counts those writes itself, and reads an arc through when its count is in doubt.
