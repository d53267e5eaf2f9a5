# FJ11: restored voters that could not catch up did not say so

**Found by** a tester of the fixes to recovery, on real peers.

**Showed.** Most voters went back to snapshots that were older than the blocks which the rest kept. `status` blamed missing peers, though all ran.

**Cause.** A voter that waits and lacks blocks gave no warning of its own until 36 fetches had failed. A copy, which was suspected, played no part.

**Fix.** It says that it lacks saved writes as soon as it would have said that the arc is out.

**Test.** `TestRestoredVotersThatCannotCatchUpBlameNoMissingPeer`.
