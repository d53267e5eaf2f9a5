# FG4: revoked voters counted as confirming a revocation

**Found by** a tester of [FC1](FC1-confirmed-revocation-lost.md)'s fix, on real processes.

**Shows.** Three voters of four served behind a cut. A device and two of them were revoked with `--accept-outage`, which exited 0. The device still wrote there.

**Cause.** Revoked voters were left out of those that lack the checkpoint, though they had not heard either.

**Fix.** They count as lacking it, unless no other voter does.

**Test.** `TestRevokedVotersDoNotCountAsConfirming`.

**Cost.** `revoke --accept-outage` exits 75 more often.
