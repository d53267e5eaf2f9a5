# FH1: `revoke --accept-outage` exited 0 while revoked voters still served the key

**Showed.** A super-majority of an arc's voters were revoked while they served behind a cut. `revoke --accept-outage` exited 0, and a device that was revoked with them still wrote there.

**Found by** a tester of [FG4](FG4-revoked-voters-confirmed.md)'s fix, on real processes.

**Cause.** An arc counted as confirming if only revoked voters lacked the checkpoint, however many they were.

**Fix.** It does not if they are a super-majority.

**Test.** `TestARevocationFailsWhileARevokedSuperMajorityHasNotHeard`.

**Cost.** Such a revocation exits 75 even if they have heard, since a revoked voter's links end before it can say so. `publish` succeeds once the arc has been recovered, which takes `--accept-loss`.
