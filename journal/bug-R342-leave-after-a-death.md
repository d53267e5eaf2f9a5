# R342: `leave` within 30 s of another voter's death stopped an arc for good

**How it showed.** A tester of the operator's tools found it, on four real peers. One was killed, and another ran `leave` 0, 3 or 25 s later. The arc handed over to three voters, the dead one among them, and needed all three.
The same came of `leave` while a wiped voter was copying, which in the smaller cohort could never learn what it had signed.
The author of the fix found another form: a phone took the leaver's seat, and the only other voter that accepts connections had just died.

**Cause.** The next cohort counts a voter as present until its grace is over. A leaver is not kept waiting for that, and nobody had asked the others.

**Fix.** `placement/viable.go`. Before a voter reports a change that makes the cohort smaller, a super-majority of the next voters must have answered it afresh. One that accepts connections must have too,
also if a running voter's going would leave few of those. A voter that cannot vote yet does not count, and so one that also declines the arc now stays silent. No rule of a block changes, so this holds under any rules once more than f voters are upgraded.

**Tests.** `TestAVoterDoesNotLeaveACohortThatAFreshDeathWouldStop`, `TestTheLastLiveVoterThatAcceptsConnectionsDoesNotLeave`, `TestAVoterDoesNotLeaveWhileAWipedOneIsCopying`, and the tester's two scripts.

**Cost.** A round of questions before such a change. `leave` waits for as long as the others could not serve without it. A death in the seconds after those answers is one that the smaller cohort must bear.
