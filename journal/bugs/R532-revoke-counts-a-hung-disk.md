# R532: `revoke` counts a voter whose disk has just begun to hang

**Open.** `revoke` counts on a voter whose disk has just begun to hang, and so can leave an arc without a super-majority.

**Concerns** stewards.

This is what is left of [R510](R510-revoke-counts-unable-voter.md).

**Found by** the author of that fix, by reading.

**Shows.** One voter of four can sync nothing, and the census lets another be revoked. The three that are left must all sign, so the arc would be out until that disk answers.

**Cause.** The voter gives its word without a sync, and in an idle arc nothing else has shown it the hang.

**Test.** `TestRevokeDoesNotCountOnAVoterWhoseDiskHangs`, which is marked.

**Why it is open.** No fix was tried. The word could wait for a sync, but `recover` counts survivors by the same word. A disk can also hang just after any census.
