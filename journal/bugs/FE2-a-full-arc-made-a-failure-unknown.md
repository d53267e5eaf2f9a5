# FE2: a refused payment was `outcome_unknown` while the payee's arc had no room

**Found by** a tester of the fixes.

**Showed.** A member paid more than its limit. All of 55 sendings were told to try again, by a sound ring. No release had this.

**Cause.** Since [PC5](PC5-a-failed-id-was-used-again.md), a failure is no outcome until every arc has stored it, and that one could not.

**Fix.** If an arc refuses the failure as `denied`, the caller is told that. If it has no room, the caller is told the failure: `full` was [wrong](RU1-a-resend-after-full-failed-its-check.md).

**Test.** `TestAFailureThatAnArcHasNoRoomForIsStillTheOutcome`.
