# ST5: running voters that have no copy counted as missing

**Showed.** Too few voters were left to give wiped ones a copy. `recover` listed those as missing although they ran, and `write-off` revoked them.

**Found by** a tester of the stewards' commands, on real processes.

**Cause.** A holding answered no cue or order until it had a replica, and a halt was stored by the replica.

**Fix.** A holding with no copy answers, stores the halt and the draft, and says so in its [testimony](../one-recovery.md). It gives no statement, and gets no seat.

**Cost.** None.

**Test.** `TestWipedVotersThatRunHaltForARecovery`.
