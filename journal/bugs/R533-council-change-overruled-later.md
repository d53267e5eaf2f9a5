# R533: a change of council that succeeded is overruled by one that overlapped it

Open. This is what is left of [R511](R511-council-change-undone.md).

**Found by** the author of that fix, by reading.

**Shows.** Two stewards who each sign alone draft a change of council. The first publishes hers, and then the second his. Both succeed, and the first one's newcomer is not on the council.

**Cause.** Both have one number, so their digests decide. A command checks only that its own change holds when it ends.

**Test.** `TestAChangeOfCouncilThatSucceededIsNotOverruledByOneThatMissedIt`, which is marked.

**Why it is open.** No fix was tried. The later command could say whose change it has overruled, but not across a cut, and the merge must stay as the second release has it.
