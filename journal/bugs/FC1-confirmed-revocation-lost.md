# FC1: a revocation that only f + 1 voters had confirmed was lost (also FC3)

**Found by** a tester of [ST11](ST11-revocation-not-everywhere.md)'s fix, on real processes.

**Shows.** Two voters of four confirmed a revocation behind a cut, and `revoke` exited 0. The others took a raised threshold. One of the two died, the cut healed, and the stolen device wrote. It also exited 0 on the word of an arc's one public voter, while its phones served the key behind a cut (FC3).

**Cause.** Voters that heard of the raise first take the revocation only on the word of f + 1, and one loss left f.

**Fix.** An arc has confirmed only when at most f of its voters, revoked ones apart, lack the checkpoint.

**Test.** `TestARevocationBesideARaisedThresholdFailsUntilItIsRepeated`.

**Cost.** `revoke` exits 75 while any arc is out.
