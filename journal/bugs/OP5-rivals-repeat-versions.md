# OP5: two recoveries of one arc give out the same versions

**Open.** If an arc is recovered twice, a version from the losing side can pass a guard on the winning side, and overwrite a value that its writer never saw.

**Concerns** saved data.

**Found by** a tester of the operators' tools, on real processes.

**Cause.** Every recovery from one block starts at the same height.

**To try.** Refusing a second recovery ([R531](R531-loser-serves-until-denied.md)) would close it. Otherwise offset the start by the survivors' lowest seat. `LeavesOut` must then allow for that, and in version 0.4 does not.

**Test.** `TestRivalRecoveriesGiveOutOtherVersions`, marked.
