# R513: a draft that follows an abandoned change of council can undo another change (open)

**Found by** the author of the fix of [R511](R511-council-change-undone.md), of which it is the rest.

**Shows.** Bo signs a change of council that is never completed, and then drafts a plain checkpoint. Others complete a change. Bo's draft then gets its last signature from a steward who has not heard of that,
being offline or signing in the same seconds. The old council is back, and no command says so. A revoked steward never comes back in this way.

The change need not be abandoned. A tester saw a steward's `revoke` overrule her own unfinished change, 3 times of 3, when both got their last signatures together. There `sign` reported it.

**Cause.** Bo's numbers go on from the abandoned change, so his plain draft sorts after the real one. 100 checkpoints that all miss a change would do the same.

**Test.** `TestAChangeOfCouncilOutlastsADraftThatFollowsAnAbandonedOne`.

**Why it is open.** The merge must stay as the second release has it. Letting a steward sign below her last number might do, but that rule is what keeps her from signing one number twice. It was not tried.
