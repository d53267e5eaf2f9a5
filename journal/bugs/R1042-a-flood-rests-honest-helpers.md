# R1042: a flood rests honest helpers

**Open.** A flooded arc whose voters all have slow uplinks can run a quarter slower for some seconds.

**In full.** An arc that is flooded with small writes, and whose voters all have slow uplinks, now and then saves only about three quarters of what it could for some seconds. Nothing saved is lost.

**Concerns** apps.

**Since** helpers gave way to shards and [one window](../overload-feedback.md) sizes blocks, both causes below are gone, and their figures are history.
On some seeds the rate still swings, for a reason that is not traced. The marked test tries 24 seeds.
With [headway](../headway.md), the worst 10 s of eight seeds saved 71 to 92% of that seed's best, or 95 to 116 a second. The test asks for 90%. It swings as much with no standbys, so their catching up is not the cause.

**Cause.** There were two, and one hitch on full uplinks sets off both.

- A helper's children are overdue, so it is rested like a liar. Rests grow to minutes. Keeping a last helper's to 5 s eases that, but gives a liar a trial as often.
- Each late block in flight halves the next ones, which can then grow only by doubling. [Smoother sizes](../../experiments/imports/README.md) mend that, but [hurt imports](../imports.md).

**Shows.** Seven voters on 5 Mbit/s were offered 330 writes a second, for five spans of 10 s, on eight seeds. Four were tuned on. Any other change to timing moves single figures by a fifth.

| Saved a second | Mean | Worst span |
|---|---|---|
| **Neither,** as built | 95 | 52 |
| Shorter rests | 100 | 56 |
| Smoother sizes | 99 | 55 |
| Both | 112 | 73 |

**Failed.** With no rest at all the rate still swung by a fifth or more, and a liar could hold up every block. Much more time for helpers let lying ones double the median wait.

**Test.** `TestALongFloodKeepsItsRateThroughout`, marked. One app's rate in `TestOverloadIsRefusedEarlyAndEndsWithItsCause`, which wants 90% of the best for 10 s, was marked too. It now passes on 24 seeds of 24.

None of these mended that case, on 48 seeds:

| | Seeds that fail | Saved a second: near capacity; flooded |
|---|---|---|
| Before the change to handshakes | 8 | 83; 97 |
| **As built** | 6 | 84; 97 |
| A late block halves its own size, so one hitch halves once | 6 | 86; 97 |
| Blocks grow in proportion to their time | 5 | 84; 97 |
| Both | 9 | 84; 98 |
| Shorter rests | 7 | 85; 96 |
| A helper may be as slow as the coordinator | 12 | 95; 103 |

Growing in proportion happens to pass on the test's seed, which is no reason to take it. The last row saves more in both phases, and deserves a trial with liars.
