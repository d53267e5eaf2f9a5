# PC24: a voter whose clock was far out kept its seat unseen

**Open.** A voter whose clock is minutes out never votes, but keeps its seat and looks healthy. It uses up one of the f faults that its arc can bear.

**Concerns** volunteers.

**Found by** the tester who checked the promises, on real peers.

**Test.** `TestAVoterWithAWrongClockIsRelieved`.
