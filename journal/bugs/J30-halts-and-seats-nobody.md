# J30: `recover` halted survivors of which none could coordinate

**Found by** a tester, as a suspicion. A test on real processes then showed it.

**Showed.** Three voters that only dial out were reached through a relay. `recover` halted them, and then refused, since none accepted connections.

**Cause.** Only a survivor's statement said whether it does, and that comes after the halt.

**Fix.** Its [testimony](../one-recovery.md) says so too, and the count refuses first.

**Test.** `TestRecoverHaltsNobodyIfNoSurvivorCouldCoordinate`.

**Cost.** None.

**Left.** If the only public survivor is too far behind to catch up, the refusal still comes after the halt, as in [R535](R535-recover-halts-and-refuses.md). Its advice, to restart one with `--advertise`, ends the recovery with no loss.
