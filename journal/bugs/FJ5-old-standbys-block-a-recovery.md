# FJ5: standbys of version 0.4 kept a council from finishing a recovery

**Found by** a tester of the fixes to recovery, on real processes.

**Showed.** Four upgraded voters and two old standbys were halted. The last signer always found too few of the six.

**Cause.** Her recount took only those that gave [testimony](../one-recovery.md), which version 0.4 never does.

**Fix.** She awaits it only from those that gave it for the draft.

**Test.** `TestACouncilRecoversAnArcWhoseStandbysRunTheLastRelease`.

**Cost.** None.

**Since [the stop for rules 8](../one-stop.md),** the recount awaits testimony from all again, and the test went.
