# FH1: `revoke --accept-outage` can exit 0 while revoked voters still serve the key

**Open.** If a super-majority of an arc's voters are revoked while they serve behind a cut, `revoke --accept-outage` exits 0, and a device that is revoked with them still writes there.

**Concerns** security.

**Found by** a tester of [FG4](FG4-revoked-voters-confirmed.md)'s fix, on real processes.

**Cause.** An arc counts as confirming if only revoked voters lack the checkpoint, however many they are.

**To try.** Fail if they are a super-majority. A revoked voter that has heard must then be able to say so, and today its links end first.

**Test.** `TestARevocationFailsWhileARevokedSuperMajorityHasNotHeard`, marked.
