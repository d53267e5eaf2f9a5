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

## A read's work

A round of reads ends at 16 MiB, and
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
