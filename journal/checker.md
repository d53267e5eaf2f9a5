# Checking hot keys

An add in escrow returns no balance, so placing adds between a counter's reads is a subset-sum problem, and
`hot-account.json` keeps hundreds in flight. Porcupine's memory is also quadratic in a key's history. So porcupine gets
keys of up to 4,096 requests and a budget of steps, and the rest go to a search in which versions fix the order of
whatever has one. The two agree on 3,000 random histories, good and bad.

| Search | Result on simulated `hot-account.json` (about 13,000 requests to one key) |
|---|---|
| depth first, adds in order of their answers | undecided on seed 1 |
| plus going back and reshuffling when stalled | 1 of 4 seeds decided |
| plus placing earlier answers first, and stopping when no version is left between two known ones | 7 of 7, but not 300 peers |
| stalls counted in dead ends, not steps | 7 of 7 in at most 505,000 steps, and 300 peers (39,410 requests) in 498,000 |

The wrong guess was that a balance that fits is a good sign. With amounts from 1 to 10 it is usually a coincidence,
and the adds that it skips have nowhere to go hundreds of requests later.

Made-up histories can still beat it. Of 20,000 requests to a counter near its floor, with 30% reads and no add
giving a balance, an overlap of about 10 was decided and one of about 100 was not. Nor was a value with 10% deletes
and one write in 20 unanswered. Such a key is `undecided` and fails the run; checking only bounds would have called it held.

## An undecided account that was wrong

A run of 10,240 real peers left one account of 6,366 requests undecided. We took that for a weak search. But one add's reply said that the account did not exist ([PY1](bugs/PY1-a-probes-yes-was-taken-for-a-vote.md)), so no order existed, and no search can rule out all orders of so many.
With that one reply mended, the same search finds an order in 53 ms. Two rules now need no search: a write that is told that its own key is absent, for any key in the record, and an absent counter that nothing deletes. That run is now `broken`, with the request named.

## Checking every key on many hosts

The run of 40,000 peers judged 8% of its keys, since each checked write first waited for a sync of the lab's own record, and that would have slowed the figure under test. The sync serves only hosts that lose their power.
`--steady-power` leaves it out. One host of 80 peers, with the requests a second that each of that run's hosts had, ran for 60 s each way:

| | Keys judged | Result file | A request's CPU in the clients |
|---|--:|--:|--:|
| A sample | 23% | 122 kB | 1.57 ms |
| `--steady-power --max-ops 10000000` | 100% | 229 kB | 1.48 ms |

That is about 14 bytes for each request more. The merge's memory at 40,000 peers was not measured.

# Settling

Counting a new offer as churn can hide a ring that never rests: one run of `partition.json` settled in 46 s by that
rule while phones' shrinking offers kept arcs unsettled for 112 s. The report gives both figures.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Lulls

Churn is what the scenario does: a join, a departure, a lie, a cut, a change of budget, or the end of one of those. A lull is a time without any.
The product's own offers and splits are not churn, and a lull inside a long cut is judged like any other.
Writes that take a holder past 90% of its budget, or make an arc split, start the 60 s and the count of changes again, for those arcs alone.

A pause of a peer's machine is no churn either, but it rightly ends a term. The record has each of 100 ms or more: a real peer's process notes when it wakes late, less the processor time that it used.
Until 1 s and one sample after its pause, a voter may name another coordinator than the rest, and others may still name it. Voters may differ in that way for at most 10 s longer than they agree. A pause excuses nothing else.

A newcomer may need longer than 60 s to copy an arc, and voters may not change after that. So in a sound cohort a nearer peer may go without a vote if:

| The peer | Unless |
|---|---|
| has a whole copy | it had one 10 s before the arc's last change of voters, or within 45 s of its own arrival, or of the departure of a voter whom that change unseated |
| is copying | it has fetched nothing for 60 s |
| became one of the nearest over 45 s into the lull | it still holds nothing 60 s later |
| withdrew its offer while it held some of the arc, so that a return would be a bounce | it has since lost its disk, or it was one of the nearest when a voter was lost and no other such peer came back for that loss |

A seat that such a peer cannot take is due to the nearest standby that has been one for 10 s, and up for 45 s.
Nothing excuses an empty seat, or a voter that is dead, barred or no longer offers the arc, while another peer could serve. That failure says "for safety". The minute of an arc that had no super-majority begins with its recovery.
It also says if the voter is kept only because it accepts connections.
Copies of over 30 s that left a peer without a vote are in `lulls[].slow_copies`, beside the time that the link needed, and with `for_safety` if a seat waited for them.

### Finding an order

An add in escrow returns neither a balance nor a version, so only the balances that others read show where it goes. The checker gives every request one
instant between its start and its end, moves those instants until every balance is right, and then replays that order on a model of the store.
For a busy counter it also tries a sweep, which goes through the balances in turn and gives each the adds that can wait least. If that fails, a second puts as few as it can between versions that are close.

| The search | Verdict |
|---|---|
| finds an order, and the replay agrees | `held` |
| finds none, and a full search of up to six keys around the fault shows that there is none | `broken` |
| finds none for a key by itself, or for a key of under 100 requests together with the others | `undecided` |
| orders a busier key by itself, but not together with the others; or only the full search orders it | its transactions are `skipped` |

A key can also be `undecided` when too many orders are possible: for a counter, about a hundred adds are open at once while it stays near its floor;
for a value, hundreds of puts and deletes went unanswered.
