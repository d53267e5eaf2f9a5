# TX1: a transfer that began late in an outage froze a sound arc's account (also PC2)

**Found by** a tester of transactions, and one who checked a record against every promise.

**Showed.** An idle client paid into an arc that had been out for 40 s. Nobody could read the payer until it returned.

**Cause.** A write probed only the arcs that its own client had found silent.

**Fix.** A write across arcs first probes each that has given it no result, and shown it no time, in the last 10 s.

**Test.** `TestAnIdleClientPlacesNoIntentLateInAnOutage`.

**Cost.** Such a write takes one more block in each of those arcs. On a ring of many arcs that is most writes across arcs, except a very busy client's. The time and the load were not measured.

**What failed.** With 5 s, the probes slowed a ring that was short of CPU: it took 10.2 s to recover from a cut, where `TestACutDoesNotOverloadARingWithLittleCPUToSpare` allows 10. With 10 s it takes 6.8 s, and with no probes 7.9 s.

**Later.** A [recent block's certificate](../life-before-a-transfer.md) now answers the probe.
