# R33: a captured half of an arc could halt voters of the other half

**Showed.** A voter slept through a split. The lower half's voters signed a handoff at height 0, and showed it to the sleeper before it had the blocks that it lacked.
It reported two histories and halted. A halt holds in the whole of the old arc until the stewards recover it, so the honest half lost that voter too.

**Cause.** [R32](R32-backups-of-an-earlier-epoch.md)'s fix believed the height at which any later cohort began. A captured half can sign any height.

**Fix.** Only handoffs by cohorts of the voter's whole arc count.

**Test.** `TestACapturedHalfHaltsNobodyInTheOther`.

**Cost.** A rival that has split is judged by its height at the split, which is the lower one. If it split before the voter's epoch, its path proves nothing. The holder then
[asks the voters at both ends of its arc](R32-backups-of-an-earlier-epoch.md), and keeps its data if both deny its last block: `TestAVoterKeepsItsHistoryWhenTheOtherSplitBeforeItsEpoch`.
