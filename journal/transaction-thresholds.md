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

Coordinators tell each other directly when a yes is certified and when a vote is committed. The client brings the same news half a round trip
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
