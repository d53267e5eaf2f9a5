# The thresholds of loans, work and schedules

The manual gave these in full. No app can act on them, and they hid the rules that it can, so [Transactions](../docs/design/transactions.md) now has only the rules.

## Loans

| Question | Answer |
|---|---|
| Who lends? | Arcs that the client asks at random, and last those that it has drawn on before. One with nothing left names its borrowers, who repay it from what they have free |
| How much? | What the write and its loans' records need, and a quarter of a share more, but at most four shares and four times its size in one call. An arc keeps an eighth of its share, and takes at most one share from each stretch of the ring as wide as itself |
| What if a recovery loses one end of a loan? | Before it says `full`, the client compares the ends of up to 32 loans, and has the lenders write off what is not owed |
| What about an import? | Loans have records and leave crumbs. So once nothing else is left, each arc lends an import a sixteenth of its share and 512 bytes more |
| Which arcs take no part? | Those that are full, or are counting afresh |

## Marks

A resolution rests on another arc's word alone, so it leaves a mark only while the app has under 1 MiB of overhead. Probes have 1 MiB of their own for each app.
After an outage, marks last until the arc's time has [settled](../docs/design/transactions.md#sleep-and-wrong-clocks). Once an app has 1 MiB of overhead, those of its reads' first three attempts
go at their deadlines, and the arc refuses such attempts with those dates instead.

## A block's work

A block ends once it has read and written 32 MiB, counting 1 KiB for each lookup and 32 KiB for each scan, or has 4,096 transactions or
1,024 certificates. Voters refuse one that goes on. The last transaction may add what its own limits allow: at most 128 stored values,
and one whole list.

## A read's work

A page of keys ends once it has read 4 MiB, of any app's keys. A round of reads ends at 16 MiB, and
voters refuse one that goes on past twice that. What a query reads and does not return, beyond 16 KiB, is a debt that its app's next queries wait for.
An arc pays off 32 MiB a second, for all apps in turn. An app's listings, its gets of what was last found large, and its other gets have separate debts.

## Busy keys

It sends back a
vote whose intent would be in the way of 16 reads a second. The key's transactions count too, as 8 each if they would conflict with it.
If several arcs do that, the client asks the busiest last and insists with the others, and it remembers their word for 10 s.

## Silent arcs

For 5 minutes after a request has timed out,
so must any arc that has not answered since; that ends sooner once 10 s have passed and 16 arcs have answered with no further timeout.

## Finishing

While the arc's clients are slow to resolve their own, it waits three times as long as they have taken over the last 5 s or so, up to 5 s.
A transaction of 300 kB or so is not sent round again: each arc asks the others for their yeses by its hash, and resolves its own intent.

## Sharing an arc

Each app has its own lane at the coordinator, and another for the probes and resolutions that its devices send. Lanes take turns to fill a block. If blocks are slow while two apps use the arc,
each may put only a ration into one block, 48 KiB at least, and the rest waits in its lane. Slow is 100 ms, or three times the fastest
block's time if that is more, beyond the fastest. A lane whose oldest entry has waited a second takes no new work.

## Fingerprints

If only the fingerprints differ, the refusal gives the hash that the arc remembers. A rekeyed client resends with another secret's fingerprints only if they give that hash. The refusal also names the secret of the remembered fingerprints, and a file that lacks it gets `outcome_unknown`.

## Shortcuts

Coordinators tell each other directly when a yes that the other has asked about is certified, and when a vote is committed. The client brings the same news half a round trip
later, so these shortcuts are never acknowledged or resent, and nothing is lost without them. A transaction with over 8 groups elsewhere gets none.

## Gets that see past an intent

Each voter checks the votes that decide it. It finds them in a proposal, or is sent up to 64 KiB of them with the round of reads.
The answer, version included, is the one that the key has after the resolution, since an add keeps the version that its vote reserved,
or a later add's if that is higher.

## Withdrawals

A client sends one for a write of unknown outcome, and before it reports `full` or `too_large`. The latter reaches 55 s past the arc's time. No attempt is dated later, since a client whose clock gains
20 s on an arc's last result asks for the time again. It cannot know to if the voters' clocks have been put back.

## Conflicts

A request that meets only younger intents waits at the coordinator for up to 1.2 s, and then in the arc's own
state, and all that time it keeps younger intents off the key. One that meets an older intent is refused at once if it may hold
locks elsewhere, and the client makes a new attempt with the same age. If its clock is ahead of its arcs' time, it first corrects that age by what they have certified. Senders state their own ages, so no age lets a reader
join other readers' locks while a write waits for the key, as one across arcs does from its fifth attempt. If the arc's time stands still, a wait for a key that has become free ends when it has turned one attempt away.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Keys

| Kind | Ops | Notes |
|---|---|---|
| value | `put` | |
| counter | `add` | 64 bits. An absent counter is 0. Passing `min` or `max`, or overflowing, is `check_failed` |
| list | `append`, `remove`, `replace`, `trim` | Item ids only grow. `trim` drops items up to and including an id. A missing item is `check_failed`. A get in a transaction that only reads gives a mark, which changes with all but appends and caps, and a `remove` can require it |
| collection | `insert`, `trim` | Both share their lock. An entry's id comes from the block that applies it |

`get` and `delete` work on any kind. Any other op on a key of the wrong kind is `invalid`: delete the key first.
Versions and item ids come from the block's height, so they never repeat, even after a delete. An `add` returns no
balance or version if it was held in escrow, or met another that was; add a `get` to the transaction to have them.

Keys have limits, and any can expire.

A value over 512 bytes is stored apart from its key's *head*, which has its hash, so only a read of the value touches it. A transaction with checks
signs its values by their hashes too. If a check fails, its block leaves them out. Voters refuse a block that leaves out one that is needed.

*Chores* are a split's census and recount, expiry, and transactions of 64 deletes or more. While an arc has other writes, they take a quarter of its time.

### Room

Everything that an app stores counts: its keys, and its overhead of remembered requests, intents and deleted items that await removal.
A quota is for the whole ring. Each arc begins with its share by width, a quarter for a quarter of the ring, and borrows when it needs more.
On a card of version 0.1, the quota is for each arc.

Even a delete must be remembered, so an app that has no room may overdraw a little for what does not grow its keys.

| Request | Against a quota | In a full arc |
|---|---|---|
| grows the app's keys | keys, pending ones too, stay within the arc's allowance: its share, and its loans | only from the reserve |
| overwrites, adds, or fails a check | overhead may pass what is left by 4 MiB | 4 MiB more than when the arc filled |
| frees more than it stores in that arc, a made-up id included, or reads in one arc | always served | always served |

The rest gets `full`. Refusals leave a mark for up to a minute, and an app that passes 8 MiB with those gets no answer until they lapse.
After an outage, marks last until the arc's time has settled.

A full arc keeps a reserve of 1/32 of its size, so that one app cannot fill it for the others. An app that holds half of the arc gets none
of it, and any other may take no more than it leaves.

Pending intents can carry a group somewhat past its limit. A new arc counts its apps' keys afresh, in chores, and until it has done so an app
can add up to its allowance again. An app that is over its allowance in one half of a split, by its keys or by what was lent from there, keeps what it has. So splits can take it past its quota.

### Reservations

An import reserves a level in each arc. Its app may grow to that even in a full arc, and holders count it as stored, though not towards splits or seats.
Over 4 MiB more than the app has is granted only if the arc is still not full 30 s after the ask. A level may pass the app's allowance by its share and 4 MiB.
A split divides it by where the file's keys lie. It names one run, whose writes check that, and lapses a day after its last renewal.

### Loans

| Question | Answer |
|---|---|
| When is a write `full`? | When 128 in a row had nothing. If an arc that it asked gave no answer, or at its timeout loans were still coming or under 32 had answered, it is `unavailable`, and a retry carries on |
| What about a large transaction across arcs? | Each arc stores the whole request, up to twice, until it is resolved, and what passes 4 MiB there counts against the quota. Each that refuses says what it needs, and the client leaves it that much. If they cannot all have that room, it is `full` and must be split |
| What if writers compete for the last room? | One that is refused again waits for a random while, and borrows no more unless the other arcs offer all that it lacks |
| Do loans pile up? | No: an arc that can repay a loan does so before it lends |
| Who may borrow? | Any card that may write. A device of a few groups borrows only for those |

### Work

A block ends after 32 MiB of work, and a page of keys after 4 MiB, so that may be empty and yet have a next.
