# R531: of two recoveries of one arc, the loser confirms writes that are lost

**Fixed.** A cohort that is behind the newest checkpoint serves no client. This was what was left of [R371](R371-rivals-both-serve.md) and [R463](R463-rival-that-has-split.md).

**Showed.** Both sides of a cut were recovered, and the winner was anchored in a later epoch than the loser's. The loser's holders got that checkpoint, but could not reach the winner's voters.
A minute later they confirmed a write of a client that already knew them. It was gone once the cut healed.

**Cause.** A cohort that is behind the anchor may be its ancestor or its rival, and it served until the anchor's voters said which. But the answer does not matter: an ancestor has ended, and a rival's writes are lost.

**Fix.** `safety` signs no read, and no vote that would certify entries, for a cohort that the newest checkpoint has retired. That holds in any generation, so it also stops former voters whose
disks went back. The coordinator proposes no entries, or its terms would fail. Clients are refused as for a lost super-majority, so they look for other voters until their timeout, and the error then
quotes the reason. One peer's word cannot end a call sooner, since it may lie or merely lag. `status` warns.

Empty blocks and handoffs go on. Stopping outright was tried for R371, and leaves the arc out for good if the winner's holders are gone: the loser must reach the anchor's epoch to be chosen.

**Tests.** `TestALoserThatHasTheWinnersCheckpointConfirmsNoWrite`, which was marked, `TestALoserThatServesNoClientCanStillBeChosenIfTheWinnerIsGone` and `TestARetiredCohortSignsNoReadAndNoEntriesButStillVotes`.
The models leave recoveries out, and the rule only withholds signatures, which any voter in them may do.

**Also fixed.** `--accept-loss` alone let stewards recover both sides of a cut. Now every recovery [leaves no majority free](../one-recovery.md), so one side is refused (`TestAcceptingLossDoesNotLetTwoRecoveriesServe`).

**Also fixed.** Two minorities could each write off the same dead voter, and both serve. A minority must now also write off every voter seated after its own last, and then every such standby.
Of two that share no member, one would so have to name a peer that runs on the other side. `TestAWriteOffDoesNotLetTwoRecoveriesServe` was marked for that.
The cost is more write-offs, 18 of 19 at worst, and an arc that stays out for as long as one particular owner cannot be asked.

**Open.** Writes are lost if stewards on both sides of a cut recover the same arc, one with `--accept-loss`.

**Past the bound.** Stewards who know nothing of a recovery behind a cut can make a second with `--accept-loss`, if a voter that took part in the first has since died or been wiped. What the loser confirms before the sides meet is lost.

**Concerns** saved data.

`TestASurvivorsDeathDoesNotLetASecondRecoveryServe` is marked for that. `recover` says that nothing shows that no other recovery is serving. A cohort to which the arc was being handed is held only to the rule of the majority.

**Why no fix is possible.** Let the voter with the last seat be dead or wiped. Before that it may have been recovered behind a cut, with any others that are missing, and they may have handed the arc on to newcomers there.
The survivors and a steward who does not remember it see the same either way, and the first recovery hears nothing that it would not hear alone. Writing off every missing voter would not reach those newcomers.
Only refusing every recovery from a minority would be safe, and that loses the whole arc.
