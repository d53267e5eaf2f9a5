# R820: the last holder of saved writes took its cohort for a made-up one

**Fixed.** The other homes were restored from backups, and a checkpoint named their history. The one holder that had the saved writes came back, gave up its copy and took theirs. No release had this fault.

**Cause.** [R714](R714-lured-peer-keeps-its-seat.md)'s fix took a commit by a cohort of no later an epoch as proof that the holder's own was made up. Restored homes commit too.
So it undid [R32](R32-backups-of-an-earlier-epoch.md) wherever they had not passed the holder's epoch, even for a holder that had halted at the fork. R32's tests all had them pass it.

**Fix.** A whole copy stays, with its votes, and the peer warns. Its owner gives it up with `ringcohort rejoin ARC --accept-loss`, or by deleting `data/` if it is halted. An unfinished copy still goes by itself.

**Tests.** `TestAHolderKeepsItsHistoryWhenACheckpointNamesOneOfFewerEpochs`, `TestNothingOfAMadeUpCohortKeepsAPeerOutOfTheTrueOne` and `models/scout.pml`.
