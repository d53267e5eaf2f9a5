# FQ2: a voter with no room for what it missed keeps its seat, and never votes

**Open.** A voter that missed many overwrites casts no vote if its disk lacks room for both the old values and the new.

**In full.** A voter that has missed many overwrites needs room for the new values beside the old. If its disk lacks that, it waits and casts no vote, although the arc itself would fit. If no other peer can take its seat, the arc can spare one voter fewer until room is freed or a peer is added. Its `status` says so, and nothing is lost.

**Concerns** volunteers.

**Found by** a tester of the core, from reading the code beside [CR18](CR18-a-stage-counted-as-growth.md). It has been shown only in the simulator, whose disk has no working room or ballast.

**Shows.** One voter of four misses the overwriting of 12 MB, and returns with 6 MB free. Ten minutes later it is still waiting. Another voter stops, and the arc refuses reads with three of four running.

**Cause.** A replacement is staged beside the old copy, which is kept until the new one is verified. That is promised, since the old one may be the last copy of some writes.

**To try.** The voter could give its old copy up first, once more than f voters have shown its last block in their past. That weakens the promise above. No fix was attempted.

**Tests.** `TestAVoterWithRoomForItsArcButNotForTheDifferenceVotesAgain` is marked. `TestAVoterWithRoomForTheDifferenceVotesAgain` is its control.
`TestANewcomerRelievesAVoterWithNoRoomForTheDifference` shows that a ready peer does take the seat, as promised.
