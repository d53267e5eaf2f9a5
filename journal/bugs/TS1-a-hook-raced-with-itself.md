# TS1: a test's hook raced with itself

**Found by** CI, under the race detector. The product was not at fault.

**Showed.** `TestAnExportNeverHidesHalfOfATransactionInAShortLivedKey` found 199 where 200 were due. On a busy machine it failed 56 times of 300.

**Cause.** An export reads several keys at once, and the stand-in for a ring called the test's hook from each read. Two calls both began the one payment, so the test itself lost a unit.

**Fix.** `wholetest.Memory` runs its hooks one at a time. A hook that must wait, as a slow line does, has a field of its own.

**Test.** The same test, unchanged, passed 300 times of 300.

**Cost.** None.
