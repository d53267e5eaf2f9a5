# R28: `settles` missed a standby that was passed over

**How it showed.** In a planted record a newcomer's copy was late, and the seat that it could not take went past a ready standby to a farther peer. `settles` held.

**Cause.** It looked only at the nearest peers, of which the newcomer was the only one without a vote. [The earlier check](Q4-eased-checks.md) had no such gap, as it excused nobody for good.

**Fix.** At each change it also works out the nearest among the voters and the standbys that were ready.

**Test.** `TestANearerPeerWaitsOnlyIfItsCopyWasLate`, "a farther standby stands in".
