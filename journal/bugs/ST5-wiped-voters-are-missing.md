# ST5: running voters that have no copy count as missing

**Open.** If too few voters are left to give wiped ones a copy, `recover` lists those as missing although they run, and `write-off` revokes them.

**Concerns** stewards.

**Found by** a tester of the stewards' commands, on real processes.

**Cause.** A holding answers no cue or order until it has a replica, and a halt is stored by the replica.

**To try.** Let a holding with no copy store a halt, and sign a blank statement. That changes what a voter signs, so it needs its model first. Answering alone would leave the arc with no way out.

**Test.** `TestWipedVotersThatRunHaltForARecovery`, marked.
