# OP10: any checkpoint ended the wait of voters that had been replaced

**Found by** a tester of the operators' tools, on real processes.

**Showed.** Voters that had been off for 13 hours were written off, and their arc was recovered. They started behind a cut, heard of a checkpoint from just before the write-off, and confirmed a write that was lost.

**Cause.** Every checkpoint under 12 hours old ended a [lapse](K14-old-cohort-returns.md), though its signers may have known nothing of the outage. A routine one also ended the wait for [disks that may have gone back](K3-old-disks.md).

**Fix.** Only `checkpoint --accept-outage` does, by a clause that each signer is shown. For 12 hours after one, `recover` refuses to leave a super-majority unhalted.

**Tests.** `TestACheckpointEndsTheWaitForAMemberThatIsGone`, `TestNoSuperMajorityIsReplacedWhileItMayHearThatItsOutageWasAccepted`.

**Cost.** An arc with at most f survivors can stay out for up to 12 hours more. A steward who runs version 0.4 cannot end a newer peer's wait.
