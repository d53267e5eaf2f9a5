# ST4: `revoke` stopped an arc when a running voter was out of the steward's reach

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** One of four voters was dead, and the steward could not dial another. She revoked a third without `--accept-outage`, and the arc stopped.

**Cause.** With under a super-majority answering her, the census took the arc to be out already, and counted dead voters as able to return.

**Fix.** If the arc has just committed, only voters that show that they can vote are counted.

**Test.** `TestARevocationDoesNotCountOnADeadVoterWhenAnotherIsOutOfReach`.

**Cost.** A steward who can reach too few voters is refused, though the arc might have borne it.
