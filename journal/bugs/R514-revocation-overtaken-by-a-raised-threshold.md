# R514: a revocation that overlapped a raised threshold stopped every checkpoint

**Found by** a tester of the fix of [R511](R511-council-change-undone.md), on real peers.

**Showed.** In a council of 1 of 2, Ada raised the threshold while Bo ran `revoke`. In 2 overlaps of 4 the ring got the raise first and refused the revocation.
From then on neither could sign the other's drafts, so nothing could be revoked, and no message named a way out.

**Cause.** Bo kept a checkpoint that Ada could not take, since the sitting council had not signed it. A steward signed only a draft that followed exactly what she had.

**Fix.** Bo signs a draft that lacks only such checkpoints, if it repeats their revocations. Once it is complete, the two agree again.
Ada still refuses his drafts, which would hide a revocation from her. Both refusals name the `revoke` to run, and his failed command says that the council has changed.

**Rejected.** Having Bo drop the checkpoint. Part of the ring may have taken it, and he cannot tell.

**Tests.** `TestARevocationThatARaisedThresholdOvertookCanBeMadeAgain`, `TestAStewardWithAnOvertakenCheckpointSignsOnlyWhatKeepsIt`.

**Limits.** The overtaken command still fails, and must be repeated by a steward who lacks its checkpoint. Until all that it did has been repeated, dismissals and anchors too,
Bo's commands wait out their timeout, and a checkpoint that he completes is reported as unconfirmed although the ring takes it.
See also [R516](R516-overtaken-recovery-or-ended-key.md).

**A circle of advice.** A tester of this fix found that if the overtaken steward first retried his command, each steward's refusal told the other to draft, for ever. The refusal of a second signature for one number now
also says that the draft's author can draft again, which gives a higher number (`TestARefusalOfASecondSignatureNamesBothWaysOn`).
