# R371: two recoveries of one arc both served after they met

**Found by** a tester of the operator's tools, with [R350](R350-two-recoveries.md), whose fix `--accept-loss` lifts.

**Showed.** Each side of a cut was recovered with `--accept-loss`. After the heal all peers had both checkpoints, but a gateway that began on the losing side still had writes confirmed, which no new client could read. Nobody warned.

**Cause.** Both cohorts have one generation, and often one epoch. The merged checkpoint names one, but retired only lower epochs, and halted only lower generations.

**Fix.** A recovered cohort is *bypassed* if its path has another cohort in the anchor's epoch, or skips that epoch. Its holders keep their data, leave their seats empty and warn. Directories forget it, so its clients
move to the winner. If the anchor's epoch is ahead, holders look its cohort up, and stop once its voters deny their last block. Nothing is stored, so `checkpoint --reanchor` can still choose the loser.

**Tests.** `TestOfTwoRecoveriesOnlyOneServesOnceTheyMeet`, `TestACohortIsBypassedOnlyByAnAnchorThatIsNotOnItsPath`. The tester's script, with `--accept-loss`, now ends with one side serving and the other warning.

**Cost.** A cohort whose rival never began, as in [K6](K6-unpublished-recovery.md), is now out for its old clients too until it is anchored again. A client that knew only the loser's peers got `unavailable`, until [R420](R420-reanchored-loser.md).

**What failed.** Stopping a recovered cohort as soon as the anchor is ahead of it. If the winner's holders were gone, the loser could never reach that epoch, and an anchor cannot move back.
So such a loser confirms writes until it reaches the winner's voters. Those, like all that it confirmed behind the cut, are lost as in [R40](R40-replaced-while-running.md). That is [R531](R531-loser-serves-until-denied.md).
