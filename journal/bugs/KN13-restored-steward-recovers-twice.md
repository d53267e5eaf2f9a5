# KN13: a steward whose directory is restored could recover an arc twice, which lost one side's writes

**Found by** a tester of old suspicions, on real processes.

**Shows.** A lone steward recovered three voters of seven, and then the other four from a backup of her directory. Both runs said that every saved write was kept.

**Cause.** Only stewards' files remembered an earlier recovery.

**Fix.** A majority of the voters store each draft, and testify to all that they have stored. A recovery without loss must be unable to serve beside any of those. [The design](../one-recovery.md) has the options and the model.
That also ends what [R350](R350-two-recoveries.md) left: two finished drafts that both serve.

**Cost.** A recovery without loss takes 10 survivors of 19, and not 7.

**Failed.** A majority alone is not enough, by reasoning. Of 10 survivors of 19, 7 can serve while 3 never hear of the checkpoint. Those 3 and the other 9 are a majority too.

**Tests.** `TestARestoredStewardCannotRecoverAnArcTwice`, `TestSurvivorsRememberARecoveryThatItsStewardHasForgotten`, `TestTheLastSignerLooksAgainForARivalsVoters`, `TestNoLiarsThatARecoveryBearsCanMakeARivalServe`.
