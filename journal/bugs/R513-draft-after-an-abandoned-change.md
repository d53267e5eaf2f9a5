# R513: a draft that followed an abandoned change of council undid another change

**Fixed.** Bo signed a change of council that was never completed, and then drafted a plain checkpoint. Others completed a change. When Bo's draft got its last signature
from a steward who had not heard of that, the old council was back, and no command said so. It was the rest of [R511](R511-council-change-undone.md).

**Cause.** The merge took the council of the checkpoint that sorted last, and Bo's numbers went on from the abandoned change.

**Fix.** A checkpoint lists the changes that it follows, and [undoes none that it missed](../merging-councils.md).

**Tests.** `TestAChangeOfCouncilOutlastsADraftThatFollowsAnAbandonedOne`, `TestAChangeOfCouncilOutlastsAnyNumberThatMissedIt`, `TestEarlierVersionsCheckpointsMergeAsTheyDid`.
