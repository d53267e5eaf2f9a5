# FG3: the manual did not say that `publish` needs the root key

**Found by** a tester of [FC2](FC2-absent-voter-fails-a-revocation.md)'s fix, on real processes.

**Cause.** Peers tell only the holder of a root key how to reach their phones. Without it `publish` hands the checkpoint on, cannot ask every arc, and exits 1.

**Fix.** That is FC2's cost, and is kept. The manual and the upgrade steps now give it.
