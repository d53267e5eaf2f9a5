# KN18: clients never learned of a recovery that had a lower number than their checkpoint (also J7)

**Found by** a tester of old suspicions, on real processes.

**Shows.** Revocation 102 was completed on one side of a cut, and recovery 101 on the other. An app that had 102 was not served, and a steward's `health` called the arc silent, until the next checkpoint.

**Cause.** A proof comes only with the checkpoints above the asker's number.

**Fix.** A lookup that is shown a later generation than its anchor's asks that peer for every checkpoint that it lacks.

**Test.** `TestClientsLearnOfARecoveryWithALowerNumberThanTheirCheckpoint`.

**Cost.** One more round trip, in that case only.

The tester's script now stops in its set-up: it wants status 0 from a revocation that the arc cannot confirm, which rightly gives 75. The trial `missedrecovery` of ringstress has the same steps, clients and bound, and wants 75 there.
