# R252: an arc that is past its room gets no new copy (open)

**How it showed.** In a test of [R12's fix](bug-R12-junk-fills-holders.md), with no liar. An arc had 88% of each budget beside an empty one, as an older release or a lowered capacity can leave it. A wiped voter never finished
its copy, and gave no warning. Before that fix it finished. A newcomer declines such an arc, from 60% of its budget beside one empty arc, and 45% beside three.

**Cause.** To a peer with no copy, this arc looks exactly like a captured one that is full of junk.

**Fix.** None. The peer now warns, and its copy ends once it has more capacity or keys are deleted. A peer with a larger budget takes the arc as usual.

**Tests.** `TestAWipedVoterCopiesAnArcThatFitsItsBudget`, which is marked, and `TestACopyThatWaitsForRoomSaysSoAndEndsOnceItHasSome`.

**What failed.** Nothing was built. Taking the copy is R12 again, which is worse, since it stops other arcs' writes. Taking it on loan, to be deleted when the other arcs need the room, lets
a super-majority drop saved writes together.
