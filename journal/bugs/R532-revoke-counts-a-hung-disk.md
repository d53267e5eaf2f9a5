# R532: `revoke` counts a voter whose disk has just begun to hang

**Fixed.** `revoke` counted on a voter whose disk had just begun to hang, and so could leave an arc without a super-majority.

**Concerns** stewards.

This is what is left of [R510](R510-revoke-counts-unable-voter.md).

**Found by** the author of that fix, by reading.

**Shows.** One voter of four can sync nothing, and the census lets another be revoked. The three that are left must all sign, so the arc would be out until that disk answers.

**Cause.** The voter gives its word without a sync, and in an idle arc nothing else has shown it the hang.

**Test.** `TestRevokeDoesNotCountOnAVoterWhoseDiskHangs`.

**Fix.** A holder answers a count twice: at once, and again when its disk has synced a write. `revoke` and `recover` count only the second answer, and `recover` waits up to a minute for it.
`write-off` goes by the first, so a slow disk is not taken for a missing voter. Waiting for a sync with no write would not do, since the store lets a recent sync vouch for the disk.

A disk can still fail just after the census, as any voter can.
