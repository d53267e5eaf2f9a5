# Q7: a claimed copy bought a standby's place

**How it showed.** Where few peers offered an arc, the farthest peer of 512 said "ready", and became a standby ahead of four nearer willing peers.

**Cause.** A free place went to any of the 26 nearest offering peers that said it had a copy.

**Fix.** It does so only if no nearer willing stranger is left without a place.

**Test.** `liars/claimed_copy_test.go`.

**Cost.** A holder that returns with its copy is not taken back while a nearer peer that has none is idle.

**Rejected.** Believing only remembered former members. Voters that came later remember none, so the cohort would disagree for good.
