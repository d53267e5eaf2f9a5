# R240: a holder gave up saved writes for a history that was shorter than its own

**Showed.** Restored homes handed over and were named in a checkpoint, at height 7. A holder came back with 200 saved writes and a later term, and dropped them. It is a gap in the fix of [R32](R32-backups-of-an-earlier-epoch.md).

**Cause.** The voters had no milestone as high as the holder's last term. Their empty answers were taken to mean that they had forgotten it.

**Fix.** A later cohort that starts below the holder's last block cannot descend from it. That needs no answer, so it also holds under rules 4, and past the milestones' reach.

**Test.** `TestAHolderKeepsItsHistoryWhenACheckpointNamesAShorterOne`.

**Cost.** None.
