# OP5: two recoveries of one arc gave out the same versions

**Showed.** An arc was recovered twice. A version from the losing side passed a guard on the winning side, and overwrote a value that its writer never saw.

**Found by** a tester of the operators' tools, on real processes.

**Cause.** Every recovery from one block started at the same height.

**Fix.** A revived cohort starts higher by a further 32 bits of its own record's hash. A stale guard then passes by a chance of 1 in 2^32.

**Found on the way.** A loser whose heights lay below the winner's start could not be told that it had another history, so a revived ancestry now begins with a milestone for that gap.
A client of a loser that lay above ignored the winner's times (`TestTheLosersClientsAndHoldersFollowWhicheverRecoveryStartsHigher`).

**Rejected.** An offset by the survivors' lowest seat is the same for two rivals that share that voter, or that come from different epochs.

**Cost.** Heights leave room for at least 32,768 recoveries of an arc, and not 65,536. A peer of version 0.4 tells only by their time that its blocks were left out.

**Test.** `TestRivalRecoveriesGiveOutOtherVersions`.
