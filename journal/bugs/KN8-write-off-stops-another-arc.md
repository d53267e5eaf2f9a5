# KN8: a write-off stopped another arc (also J29)

**Found by** a tester of old suspicions, on real processes.

**Shows.** A running voter was out of reach of the steward and of a dead arc's survivor. `write-off` revoked it, and a second arc that needed it stopped.

**Cause.** A write-off took no census.

**Fix.** It takes one of the other arcs that seat its voters and commit. Arcs that are out hold it up no more than before.

**Test.** `TestAWriteOffStopsNoOtherArc`.

**Cost.** A write-off surveys the ring, which takes `--timeout` more.

**Left.** An arc that serves wholly behind a cut looks dead to her, as in [R40](R40-replaced-while-running.md).
