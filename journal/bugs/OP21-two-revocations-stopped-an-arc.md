# OP21: two stewards who each revoked one voter at once stopped an arc

**Open.** If half of the council or less can sign, two revocations at once can stop an arc while the ring's first arc is out.

**In full.** Where half of the council or less can sign, two stewards who revoke different voters at once can stop an arc if the ring's first arc is out or full. It must then be recovered.

**Concerns** stewards.

**Found by** a tester of the operator's tools, on real processes.

**Showed.** In a council of 1 of 2, each revoked a different voter of four. Both exited 0, and the arc was out until it was recovered.

**Cause.** Each census went by its own checkpoint.

**Fixed in part.** Where half of the council or less can sign, a steward notes what she revokes in the first arc, beside [the notices of removals](FG1-removals-race-a-cut.md), and reads the others' notes in the same transaction.
If they or the ring have revocations that her census lacked, she takes it again, and drops a checkpoint that would stop an arc.

**Test.** `TestTwoRevocationsAtOnceStopNoArc`.

**Cost.** One block for each revocation of a peer in such a council, or the command's timeout if the first arc is out. The note of a command that died counts for an hour.

**What is left.** A revocation goes ahead though it could not be noted, since no arc may hold one up. `TestTwoRevocationsAtOnceStopNoArcThoughNeitherIsNoted` is marked.
