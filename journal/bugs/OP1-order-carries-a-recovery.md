# OP1: the recovery of one arc published another's abandoned one

**Found by** a tester of the operators' tools, on real processes.

**Shows.** A steward had completed a recovery with loss, and never published it. Its lost voters came back. She then took part in a lossless recovery of another arc, which published both.

**Cause.** `recover` looked for an unpublished recovery only in the arcs that it named. Her order and draft carried her whole chain, which the other stewards took as the ring's.

**Fix.** `recover` first hands on or drops whatever is unpublished and could harm, as every other draft does. It came with [ST1](ST1-dropped-recovery-published.md)'s fix.

**Test.** `TestNoOrderCarriesAnUnpublishedRecovery`.

**Cost.** With such a checkpoint in hand, she cannot sign an order offline.
