# R84: a captured arc that is a steward's only way in can swallow a revocation (open)

**Showed.** All four voters of one arc confirmed a revocation, kept it, and named only each other. Publishing succeeded, and the other arc never heard of it.

**Cause.** One cohort's word is enough (K7). The same holds for a cohort whose few voters that accept connections all lie.

**Fix.** None yet. `--via` with a peer that the steward trusts avoids it.

**Test.** `TestACapturedArcCannotSwallowARevocation`, marked as open.

**What failed.** Argued, not built: asking both halves of the ring. To the steward, this looks just like a ring with one half down, in which a revocation must succeed (K8). A fix would need a third outcome, "stored, but some arcs did not answer".
