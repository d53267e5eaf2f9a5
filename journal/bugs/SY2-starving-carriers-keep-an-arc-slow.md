# SY2: carriers that starve a few voters could keep an arc slow

**Found by** `TestLyingOrDeadCarriersOnlyDelayAnArcBriefly`, when a change to acknowledgements moved its timing. No release had it.

**Showed.** Six voters lied as carriers, by starving a few others and withholding their own ballots. A busy arc on 10 Mbit/s lines then answered writes in about 1 s instead of 0.4, for as long as the load lasted.

**Cause.** The coordinator sends whole proposals to the voters that it has had to wait for, but gave that only half a round trip of its uplink, less its queue.
Liars that asked for every shard took those places. And once rounds had slowed and blocks had grown, there was no time for any place, so they stayed slow.

**Fix.** The signers of the last certificate come first. One that over four rounds have waited for may have two round trips of the uplink, which is what waiting for it costs. An honest line's hitch seldom repeats so.

| On 24 seeds | Still slow after 8 s | A write of over 2 s at first |
|---|---|---|
| Before | 5 | 2 |
| Signers first | 2 | 2 |
| That, and others' requests for shards are served only on an idle line | 4 | 6 |
| **Signers first, with more time,** and [headway](../headway.md) | 0 | 0; the slowest took 1.13 s |

**Test.** `TestStarvingCarriersNeverKeepAnArcSlow`.
