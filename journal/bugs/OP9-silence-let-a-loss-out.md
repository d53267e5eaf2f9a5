# OP9: a stale recovery with loss was published while its arc was out of the steward's reach

**Found by** a tester of the operators' tools, on real processes, before and after [ST1](ST1-dropped-recovery-published.md)'s fix.

**Shows.** A recovery with loss was never published, and its lost voters came back. The steward could reach only another arc, and ran `invite`. That arc passed the recovery on, and a confirmed write was lost.

**Cause.** She looked for signs against the recovery, and silence gave none.

**Fix.** She now needs a sign for it: a super-majority of its voters answer, and no other old voter does. Otherwise she drops it. Keeping it and failing would stop all her commands for good if the survivors were gone.

**Test.** `TestALossyRecoveryIsNotHandedOnWhileItsArcIsSilent`.

**Cost.** After such a cut the stewards sign the file again, or repeat `recover`.
