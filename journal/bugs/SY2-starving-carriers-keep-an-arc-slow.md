# SY2: carriers that starve a few voters can keep an arc slow

**Open.** Lying carriers can make a busy arc's writes take 1 s instead of 0.4.

**In full.** If f voters lie as carriers, by starving a few others and withholding their own ballots, a busy arc on 10 Mbit/s lines can answer writes in about 1 s instead of 0.4 for as long as the load lasts. Nothing is lost.

**Concerns** apps.

**Found by** `TestLyingOrDeadCarriersOnlyDelayAnArcBriefly`, when a change to acknowledgements moved its timing. It failed on 2 seeds of 12 before that change, and on 3 after it.

**Cause.** The coordinator sends whole proposals to the voters that it has had to wait for, but only to as many as it has time for, and chose the lowest seats. Liars that ask for every shard took those places from an honest voter that every certificate needed.
Rounds then slowed and blocks grew, which left time for fewer places still.

**Fixed in part.** The signers of the last certificate come first. A liar must then vote to keep a place.

| On 24 seeds | Still slow after 8 s | A write of over 2 s at first |
|---|---|---|
| Before | 5 | 2 |
| **Signers first** | 2 | 2 |
| That, and others' requests for shards are served only on an idle line | 4 | 6 |

**What is left.** The two seeds were not traced. Large blocks probably leave no time even for the honest voters' places.

**Test.** `TestStarvingCarriersNeverKeepAnArcSlow`, marked.
