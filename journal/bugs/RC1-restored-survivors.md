# RC1: a recovery from snapshots said that every saved write was kept

**Found by** the author of [K3](K3-old-disks.md)'s fix, on real processes.

**Showed.** Three voters of four went back to snapshots, and waited for the fourth. `recover --all` counted all three as survivors.

**Cause.** Their doubt of their disks kept them from voting, but was in nothing that they told the stewards.

**Fix.** Such a voter is blank in its count, its statement and its testimony. It still halts, and gets a seat.

**Test.** `TestVotersWhoseDisksMayHaveGoneBackAreNotSurvivors`.

**Cost.** A voter whose machine restarts while its arc is out no longer counts, so more recoveries need `--accept-loss`.
