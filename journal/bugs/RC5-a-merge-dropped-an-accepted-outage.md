# RC5: a merge of checkpoints dropped an accepted outage

**Found by** a tester of recovery, by reading.

**Showed.** A checkpoint that missed `checkpoint --accept-outage` undid it, or brought back an earlier one. Voters could have acted on it, and `recover` no longer kept the 12 hours in which they may serve behind a cut.

**Cause.** The merge kept only some kinds of clause.

**Fix.** The later date stays. A checkpoint that itself accepts an outage is taken as it is, so that a date from a wrong clock can be put right.

**Test.** `TestNoCheckpointThatMissedAnAcceptedOutageDropsIt`.
