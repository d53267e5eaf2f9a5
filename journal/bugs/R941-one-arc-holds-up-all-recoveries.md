# R941: one arc's lost survivor held up the recovery of all

**Fixed.** If one arc of a `recover --all` lost a survivor before the last signature, a steward who had signed the draft could recover none of its arcs for 14 days. All had halted.

**Concerns** stewards.

**Cause.** She signed no checkpoint that left out a recovery which she had signed. A draft without the unlucky arc left that one out, and `--accept-loss`, which takes one arc at a time, left out the others.

**Fix.** An unfinished recovery no longer holds up another arc's, just as it holds up no revocation. If it was completed elsewhere, it outlasts the newer checkpoint in the merge.

**Test.** `TestAnArcThatLosesASurvivorInMidRecoveryHoldsUpNoOther`.
