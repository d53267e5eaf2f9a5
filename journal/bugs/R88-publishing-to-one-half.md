# R88: a steward could not publish to a half of the ring that had a former council's checkpoint

**Showed.** A change of council had missed a revocation, and then half of the ring went down. Every running peer had the steward's checkpoint, and she was told "no peer confirmed the checkpoint".

**Cause.** A peer confirmed only if its checkpoints amounted to the same as hers. Since R80 she takes the missed one only on the word of both halves, so they never did.

**Fix.** She waits for that word as before. When the wait is over, a peer also counts if it has named every checkpoint of hers.

**Test.** `TestAStewardPublishesToAHalfThatHasAFormerCouncilsCheckpoint`, which failed before. It also checks that she does not take the doubted checkpoint.

**Cost and limits.** If her checkpoint revokes a key, she is still told that the silent half may lack it ([R84](R84-captured-way-in.md)). Such a command waits out its whole timeout, and does not say that the peers have a checkpoint which she lacks.
