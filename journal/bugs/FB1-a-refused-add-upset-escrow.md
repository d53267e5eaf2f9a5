# FB1: a refused add's lock made other transfers commit by half

**Fixed.** A tester of the fix of [TX5](TX5-a-false-invalid-across-arcs.md) found it, and no release had it. Beside refused requests with huge amounts, a member with a credit limit of 10 paid 240 and ended at -10.

**Cause.** An unsuited op's intent locked the adds after it with their amounts, which nothing had judged. The sums of escrow overflowed, so other adds were judged as if none were pending.

**Fix.** An intent that cannot commit holds no amount and no bound. Nor does it reserve room for its writes.

**Tests.** `TestAddsAfterAnUnsuitedOpDoNotUpsetEscrow`, `TestPutsAfterAnUnsuitedOpReserveNoRoom`, `TestRandomTransfersConserveTheirSumBesideRefusedOnes`.

**Cost.** None.
