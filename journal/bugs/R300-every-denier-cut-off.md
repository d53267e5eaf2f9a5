# R300: a holder gave up saved writes when every voter that would deny its block was cut off

**Found** in [a reading of the last repairs](../reading-of-the-last-repairs.md).

**Showed.** Two restored voters said that they could not tell, and the rest were out of reach. After 3 s the holder replaced the only copy. In a cohort of rules 4 it did so even beside a denial.

**Cause.** [R270](R270-a-denial-that-lapsed.md) waited only once a denial had arrived, and only under rules 5.

**Fix.** A block of rules 5 is given up only on proof ([R32](R32-backups-of-an-earlier-epoch.md#after-2000-terms)). For an older one the holder waits for more than 2f answers, and then 3 s for the rest, or 3 minutes if any denies it.
A denial counts under any rules. Only a cohort whose voters may be too old to answer can still free a holder by silence, which is part of R32's open case.

**Tests.** `TestAHolderOutwaitsACutThatHidesEveryDenial` and `TestADenialDoesNotLapseUnderOlderRules`. `TestALiarsDenialHoldsNobodyBackOnceTheOthersHaveAnswered` now has a holder from before the upgrade, since a later one must not go on without proof.

**Cost.** In an arc that is still on rules 4, a liar can hold a sleeper back until more than 2f of its voters are upgraded.

**What failed.** Deciding at the answer that made 2f + 1: when the cut ended, the holder gave up on the first denial, with the second on its way.
