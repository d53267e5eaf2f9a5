# R84: a captured arc that is a steward's only way in can swallow a revocation (open in the smallest rings)

**Showed.** All four voters of one arc confirmed a revocation, kept it, and named only each other. Publishing succeeded, and the other arc never heard of it.

**Cause.** One cohort's word was enough (K7). The same held for a cohort whose few voters that accept connections all lie.

**Fix.** `Publish` now wants a cohort's word from each half of the ring that has several anchors, and looks cohorts up there until it has it. A captured arc lies in one half however it splits, and one silent arc leaves another in its half to ask. A recovery is exempt, since every other arc may be lost too.

**Tests.** `TestACapturedArcCannotSwallowARevocation`, now with four arcs, and `TestARevocationIsConfirmedInBothHalvesThoughAnArcIsSilent`. The first case, with two arcs, is kept as `TestACapturedHalfCannotSwallowARevocation` and is still marked.

**Cost.** If every arc of such a half is out, the command reaches the other half and exits with an error that says so.

**What is left has no fix.** Where the other half is a single arc, the steward gets the very same messages whether that arc is down or is being hidden from her. A revocation must succeed in the first case (K8, `TestOneSilentArcHoldsUpNoRevocation`), so it does in the second. `--via` with a peer that she trusts avoids it.
