# R170: a nearer peer whose copy is slow has no vote until the next churn

**Open.** A nearer peer whose copy takes over 45 s has no vote until the next churn.

**In full.** A nearer peer whose copy takes over 45 s has no vote until the next churn, so the voters are not the nearest peers.

**Concerns** volunteers.

**No rule can mend it.** [V8](../promises-check.md) wants each key on its nearest live peers within 60 s of churn. A peer cannot vote before it has a copy.

**How it showed.** In `ringstress/all latecopy` a nearer peer joins seven voters whose uploads are limited. Three minutes later it had no vote. The voters never changed, and nothing was lost.

**Cause.** A copy of over a minute must break one half of V8. [The fix of S7](S7-late-changes.md) chose to keep the minute, so the newcomer stands by.
Seating it when its copy ends would break the minute instead. Seating it with no copy would spend one of the arc's f faults at every join, and break `settles`. So [that is done](../seat-first.md) only in a dead voter's seat.

**Tests.** `TestVotersAreTheNearestWithinAMinuteThoughACopyIsSlow`, and `latecopy`. `slowcopies` shows that such a peer takes its seat at the next churn, with a whole copy.
