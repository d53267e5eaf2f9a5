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

**Open.** With `--accept-loss`, stewards can recover an arc on both sides of a cut. What the loser confirms before the winner's checkpoint reaches it is lost.

**Concerns** saved data.

`TestAcceptingLossDoesNotLetTwoRecoveriesServe` is marked for that. Until then it heard nothing that it would not have heard as the only recovery. So the second recovery must be refused until the first is fenced, as for [KN13](KN13-restored-steward-recovers-twice.md).
