# R1320: a recovered arc's empty seats wait for copies

**Open.** A recovered arc bears fewer absences until newcomers have copied it, which can take over a minute.

**In full.** After the stewards recover an arc, it serves with fewer voters until newcomers have copied it. With large arcs that takes more than the promised minute, and it bears fewer absences meanwhile. Nothing is lost.

**Concerns** stewards.

**How it showed.** [40 real peers lost 16 at once](../target.md). Arc `01*`, of 1 GB, came back at 73 s with 15 voters, and got its 16th at 142 s, after a copy of 61 s. That breaks `settles` and `cohort_final`.

**Cause.** A revived cohort seats only survivors. In `placement.choose`, a peer that is still copying can take only an absent voter's seat, and a revived cohort has none.

**Why it stays.** Every voter checks that choice, so a change needs new rules. It also has a price: each added seat raises the super-majority before its voter can vote.

**Test.** `TestARecoveredArcFillsItsSeatsWithinAMinuteThoughCopiesAreSlow`.
