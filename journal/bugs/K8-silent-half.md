# K8: one silent arc blocked every revocation

**Showed.** A ring had split since its checkpoint, and one half had no holder running. `revoke` said that the ring did not answer.

**Cause.** The survey failed a whole anchor if one part was silent, and failed outright if every anchor did.

**Fix.** Revoking an app's or a device's file surveys nothing. A survey goes on if any peer answered, and tries both ends of an arc. A silent half is anchored at the cohort that the split named, which no path skips, so its siblings' anchors advance and they can be recovered. The walk under one anchor is bounded, since a captured arc can split without end.

**Tests.** `TestOneSilentArcHoldsUpNoRevocation`.

**Cost and limits.** An arc with no holder left still cannot be recovered. If both ends of an anchor are silent, it stays whole. Since [R84](R84-captured-way-in.md), `revoke` takes effect in the half that serves, and exits with an error about the other.
