# E32: with no standby left, a seat waits for a copy

**Open.** If a storm takes more voters than the arc has standbys, it can take over the promised minute to settle.

**In full.** If a storm takes more of an arc's voters than it has standbys left, their seats wait for copies. That can take more than the promised minute, and each copy that ends can change the cohort. The arc bears fewer absences meanwhile. Nothing is lost.

**Concerns** volunteers.

**Found by** a review of weakened checks. [R25](R25-no-standby-left.md) was called fixed once a seat could be given before its copy, and a looser check, `cohort_final`, passed such an arc. That check is gone.

**Showed.** `ringlab sim scenarios/target.json --load 0.1 --seed 81003`, with 7 standbys: one voter still had no copy 89 s after a tenth of the peers were lost.

**Cause.** A copy takes at least what its lines need, and an arc may be larger than they carry in a minute.
It can take twice that: after a quarter of an arc's 32 peers were lost, copies of 384 MB took 103 to 128 s and needed 62 ([J40](J40-slow-seated-copies.md)). That cause is not traced, and no test times such copies now.

**What was tried.** [Seating first](../seat-first.md) fixed who the voters were in time, and no more. It made outages, and [is gone](../one-rule-for-seats.md), which brings back R25 and [R470](R470-a-change-for-each-copy.md) as parts of this bug.
With 13 standbys it takes the loss of 14 holders in 32.

**Tests.** `TestAnArcSettlesAfterAStormThatLeavesNoStandby`, `TestASeatIsFilledInTimeThoughAStormTookTheStandbys` and `TestVotersChangeAtMostTwiceThoughCopiesEndOneByOne`, all marked.
