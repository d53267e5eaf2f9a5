# R890: one slow lender made a write `unavailable`, whatever its timeout

**Fixed.** A write at the edge of its app's quota got `unavailable`, in place of `full` or a loan, if a lender took over 2 s to answer.

**Concerns** apps.

**Found** when `TestAQuotaBoundsTheWholeRingAndReadsStoreNoValues` [failed once](../cost-of-the-fixes.md) on an overloaded machine. That run was not reproduced, but a lender that is silent for 3 s gives the same answer.

**Cause.** A search gives each lender 2 s, to pass over arcs that are out, and never went back to one that it had passed over.

**Fix.** A search that finds nothing, and has not heard from all, begins once more, and then waits for as long as its writes can. Waiting so from the start would let one arc that is out hold up every loan.

**Cost.** If the only room left is in an arc that is out, `unavailable` comes at the write's timeout, and no sooner.

**Test.** `TestASlowLenderIsAskedAgainWhileTheWriteHasTime`.
