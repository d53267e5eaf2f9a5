# R87: a rekeyed client did not hear of a revocation that its checkpoint had missed

**Showed.** Every peer had the old key's revocation, as checkpoint 1. The client had only checkpoint 2, made in ignorance of it, and sealed its next write with the leaked secret.

**Cause.** Y3's fix asked the voters for checkpoints with a higher serial than the client's.

**Fix.** It asks with a `CheckpointSwap`, which names each checkpoint that it has. A voter does not count if it has the revocation only from a former council. Peers answer without limit where they have nothing to send.

**Tests.** `TestAClientHearsOfARevocationThatItsCheckpointMissed`, `TestNoWriteIsSealedWhileAFormerCouncilsRevocationIsInDoubt`.

**Cost and limits.** An arc on rules before 5 is still asked by serial. If a change of council missed the revocation, a client that has only the change cannot write with that file until the next checkpoint.
