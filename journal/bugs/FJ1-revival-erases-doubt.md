# FJ1: voters that went back to before a recovery waited for nobody

**Found by** a tester of the fixes to recovery, on real processes.

**Showed.** Three of four survivors went back to snapshots from before their recovery. They heard of its checkpoint again, and proved a value older than a saved write.

**Cause.** A revival made a new stamp, which erased the voter's [doubt of its disk](K3-old-disks.md).

**Fix.** The doubt stays, unless the stewards have told the voter to settle since it started. That leaves [CR20](CR20-a-generation-starts-twice.md).

**Test.** `TestVotersThatGoBackToBeforeARecoveryWaitForTheLastHolder`.

**Cost.** Survivors whose machines restart between the draft and its checkpoint wait for the other members, as after any power cut.
