# R102: an outage during a handoff could stop an arc for good, with every voter up

**Showed.** In 7 of the first 800 seeds of `TestAnArcOutlivesOutagesAtEachStepOfAHandoff`, with no liar. A handoff seated many newcomers at once, and a cut or a power loss of over two minutes kept its last
block from them. Afterwards they all tried to copy the arc, for ever.

**Cause.** A learner gave the arc up two minutes after its last invitation, even if it could hear nobody. A copy needs more than f of the *new* voters to vouch for it, and fewer than that had stayed on.
If the ending block waited for twenty minutes, the old voters also pruned the blocks before it, and so stranded even a newcomer that had kept its copy.

**Fix.** A learner keeps the arc while it sees no super-majority or has just slept, and for a minute after that, unless it knows the next cohorts. No holder prunes while it has an ending block that is not yet committed.

**Tests.** `TestACohortOfNewcomersThatMissedItsHandoffBegins`, with a case for each half. `TestLostWritesVoidWhatAPeerKnewOfArcsThatItGaveUp` now lets pings through its cut, so that its peers still give the arc up.

The first version of the fix kept learners in epochs that they knew to be over, which the search also found. Seeds 1 to 1,500 now pass, with cohorts of 4, 7 and 10.

**Cost.** A learner keeps its copy, and cannot finish `leave`, for as long as the arc is out. Deleted values stay in old blocks for as long as an ending waits.

**Not taken.** Letting the old voters vouch for the new epoch's first state would also cover newcomers that are wiped. It needs copies to be served from released data, with proof that it has not moved since.
