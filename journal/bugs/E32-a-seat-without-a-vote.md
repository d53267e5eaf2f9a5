# E32: a seat without a vote is not settled

**Open.** After a storm that takes all of an arc's standbys, its new voters cannot vote until they have copied it, which can take more than the promised minute. It bears fewer absences meanwhile. Nothing is lost.

**Concerns** volunteers.

**Found by** a review of weakened checks. [R25](R25-no-standby-left.md) was called fixed once a seat could be given before its copy, and a looser check, `cohort_final`, passed such an arc. That check is gone.

**Showed.** `ringlab sim scenarios/target.json --load 0.1 --seed 81003`: one voter still had no copy 89 s after a tenth of the peers were lost.

**Cause.** A copy takes at least what its lines need, and an arc may be larger than they carry in a minute. [J40](J40-slow-seated-copies.md) makes it longer still.

**What was tried.** [Seating first](../seat-first.md) fixes who the voters are in time, and no more. Smaller arcs or more standbys were not tried.

**Test.** `TestAnArcSettlesAfterAStormThatLeavesNoStandby`, marked.
