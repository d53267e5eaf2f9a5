# H2: a recovery of one half halted sleepers in the other (also K18)

**Showed.** Voters slept while `*` split and `0*` was recovered. They woke halted in `1*` for good, and kept their seats there, so
that arc stopped with only two more voters away.

**Cause.** Their stale holding of `*` was halted because the anchor at its start had a later generation. The stored halt covered all of `*`.

**Fix.** A holding is replaced only if every anchor that overlaps it has a later generation. One that is replaced in part has split, so its
own epoch can certify nothing more. The replaced half halts as it opens ([H3](H3-retired-generation.md)).
Merely not halting a wider holding lets its voters into the replaced half.

**Tests.** `TestARecoveryOfOneHalfHaltsNobodyInTheOther`, `TestARecoveryHaltsNobodyInTheSiblingArc`.

**Cost.** None. A halt that an earlier release stored cannot be told from one that the stewards ordered, so it stands. Such a peer votes
in the other half again once its `data/` is deleted, or that half is recovered.
