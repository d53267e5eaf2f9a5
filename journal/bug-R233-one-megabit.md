# On slow uplinks, large writes depose one coordinator after another (open)

**Shows.** Every voter has 1 Mbit/s, and a client makes 12 writes, one after another, each with 5 s. An app that floods 19 voters on 3 Mbit/s with writes of 120 kB does the same, and another app saves a fifth of its small writes.
Both failed before this release's fixes for slow uplinks too, when that other app saved half.

| Voters | Value | Saved | Changes of term |
|---|---|---|---|
| 4 | 10 kB | 12 | none |
| 4 | 30 kB | 11 | one |
| 7 | 30 kB | 4 | about one a write |
| 19 | 10 kB | 0 | about one a write |

**Cause.** A voter takes 8 Mbit/s for granted until it has measured its own uplink, which it does only after a slow commit. With 19 voters there is a second cause, not traced: probably the voters' sharing of a late write, which fills their own uplinks.

**Test.** `TestACoordinatorOnOneMegabitStays` is marked.

**Failed.** Measuring after each failover saved a few more with 4 and 7 voters, and prevented almost no failover. Telling the voters their true rate mended those sizes, and not 19.
