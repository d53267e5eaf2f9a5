# FJ11: restored voters that cannot catch up do not say so

**Open.** If most voters go back to snapshots that are older than the blocks which the rest keep, `status` blames missing peers though all run. Only `recover --accept-loss` helps, with every peer running. Nothing is lost.

**Concerns** stewards.

**Found by** a tester of the fixes to recovery, on real peers.

**Cause,** by reading. The right warning is given only while no copy is under way, and these voters have begun one that too few can vouch for. No fix was tried.

**Test.** `TestRestoredVotersThatCannotCatchUpBlameNoMissingPeer`, marked.
