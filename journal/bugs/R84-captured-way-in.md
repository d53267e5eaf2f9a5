# R84: a captured arc that is a steward's only way in can swallow a revocation

**Showed.** All four voters of one arc confirmed a revocation, kept it, and named only each other. Publishing succeeded, and the other arc never heard of it.

**Cause.** One cohort's word was enough (K7). The same held for a cohort whose few voters that accept connections all lie.

**Fix.** `Publish` now wants a cohort's word from each half of the ring that has several anchors, and looks cohorts up there until it has it. A captured arc lies in one half however it splits, and one silent arc leaves another in its half to ask. A recovery is exempt, since every other arc may be lost too.

**Tests.** `TestACapturedArcCannotSwallowARevocation`, now with four arcs, and `TestARevocationIsConfirmedInBothHalvesThoughAnArcIsSilent`. The first case, with two arcs, is kept as `TestACapturedHalfCannotSwallowARevocation`.

**Cost.** If every arc of such a half is out, the command reaches the other half and exits with an error that says so.

## The smallest rings

Where the other half is a single arc, the steward gets the very same messages whether that arc is down or is being hidden from her. This was held to have no fix, since a revocation must get through in the first case ([K8](K8-silent-half.md)).
But it must only take effect there. The command need not claim that it will reach everyone.

**Fix.** A checkpoint that revokes a key wants a cohort's word from both halves in any ring. Without it the reached half still obeys, and the command exits with an error that says how far it got.

**Tests.** `TestACapturedHalfCannotSwallowARevocation`, no longer marked. `TestOneSilentArcHoldsUpNoRevocation` now expects that error, and checks that the device is refused. `TestAStewardPublishesToAHalfThatHasAFormerCouncilsCheckpoint` expects it too, since its change of council revokes keys.
Ringstress's `silent` accepts that one error in place of success, and still wants the revocation to spread and the key to be refused.

**Cost.** With one of two arcs out, `revoke` waits out its timeout and exits with an error, as it does in larger rings with a whole half out. A checkpoint that revokes nothing is as before.
