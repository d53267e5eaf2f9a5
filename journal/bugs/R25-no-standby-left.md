# R25: with no standby left, a seat waits for a copy

**Fixed.** If a storm took all of an arc's standbys, a dead voter was replaced only when a copy ended, which could take minutes.

**Concerns** stewards.

**Fix.** The seat [goes to a peer that is still copying](../seat-first.md), so the cohort no longer waits for a copy. One arc in six harsh storms still took 80 s, for another reason, which that record gives.

**Limit.** A peer that is seated while it copies cannot vote until the copy ends. Meanwhile the arc bears one fault fewer.

**Tests.** `TestASeatIsFilledInTimeThoughAStormTookTheStandbys` and `TestTrialCopiesThatEndRestoreAnArc`.

**Since then** [seat first has gone](../one-rule-for-seats.md), and this is open again as part of [E32](E32-a-seat-without-a-vote.md).
