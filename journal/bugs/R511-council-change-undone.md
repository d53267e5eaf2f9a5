# R511: an overlapping checkpoint undid a change of council

**Found by** a tester of the operator's tools, on real peers.

**Showed.** One steward added a third while another ran `checkpoint` or `revoke`. Both exited 0, and in 3 overlaps of 8 the newcomer was not on the council.

**Cause.** A merge takes the council of the checkpoint that sorts last. Both had one number, so their digests decided, and one that only repeated the old council could win. Nothing checked the outcome.

**Fix.** A change of council skips 100 numbers ahead, so it sorts after the checkpoints that were drafted without knowing of it. Their revocations and anchors still merge.
If another change has overruled it by the time that it is published, `checkpoint`, `sign` and `publish` fail and say so.

**Rejected.** A merge that prefers the changed council: peers of the second release would then come to another council than this one's.

**Tests.** `TestAChangeOfCouncilOutlastsARevocationThatMissedIt`, `TestAChangeOfCouncilThatAnotherOverrulesFails`, and the tester's script, in which 8 changes of 8 held. Tests that name a checkpoint's number after a change of council have the new numbers.

**Cost.** A steward signs no number below her last. So while a change that she has signed is unfinished, or after it was abandoned, she must draft the next checkpoint herself if she is to sign it.

**Limits.** Each change names a whole council, so of two that overlap only one holds, and the other's command may have ended by then, which is [R533](R533-council-change-overruled-later.md). See also [R513](R513-draft-after-an-abandoned-change.md).
