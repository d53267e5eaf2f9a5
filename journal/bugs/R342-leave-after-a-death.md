# R342: `leave` within 30 s of another voter's death stopped an arc for good

**How it showed.** A tester of the operator's tools found it, on four real peers. One was killed, and another ran `leave` 0, 3 or 25 s later. The arc handed over to three voters, the dead one among them, and needed all three.
The same came of `leave` while a wiped voter was copying, which in the smaller cohort could never learn what it had signed.
The author of the fix found another form: a phone took the leaver's seat, and the only other voter that accepts connections had just died.

**Cause.** The next cohort counts a voter as present until its grace is over. A leaver is not kept waiting for that, and nobody had asked the others.

**What failed.** The first fix asked the others only if the cohort shrank or grew short of voters that accept connections, and took a refusal as proof that a peer could vote. A tester of that fix stopped arcs in two more ways.
A wiped voter declined the arc before it had found that it had a seat, which released a waiting `leave`. And with one voter dead, a leaver's seat went to a standby that had died since its last answer.

**Fix.** `placement/viable.go`. A voter reports a change only once a super-majority of the next voters have shown, since the change fell due and within 5 s, that they can vote.
Unless the cohort shrinks, enough entrants to make up for the running voters that go, and for a larger quorum, show as much. So an ordinary swap asks one peer, and the replacement of a lost voter none.
A refusal counts only if it carries `StillVotes`, in a field that earlier releases leave 0 and ignore. No rule of a block changes, so this holds under any rules once more than f voters are upgraded.

**Tests.** The five in `simring/leave_after_death_test.go`, and the testers' scripts.

**Cost.** A round trip before such a change, and a question every 2 to 4 s while it is due. `leave` waits for as long as the others could not serve without it. A declining or leaving voter of an earlier release does not count.

**Limit.** A death after the answer is one that the next cohort must bear. Of 240 simulated runs with 4 to 7 voters, f of them dead, and standbys killed around a `leave` or a withdrawn offer, 2 stopped.
In both, the standby died under 0.4 s before it was seated.

A tester of that rule found that a voter which declined the arc said that it still voted, though its disk hung. That answer now waits for a sync, as a ready one does (`TestAVoterThatDeclinesWhileItsDiskHangsLetsNobodyLeave`).

A tester of that found that in an idle arc the wait touched no disk, since nothing was unsynced. The simulated disk always takes its time, so no simulation showed it.
The store now syncs before it answers unless it has within a second, which costs an idle holder a sync for each round of questions.
`TestAnIdleStoreDoesNotVouchForADiskThatHangs` and `TestNobodyLeavesAnIdleArcToAVoterWhoseDiskHangs` show it. With the tester's script, the arc served throughout, and `leave` ended once the disk was back.
The wait also caused [R490](R490-hung-peer-cannot-leave.md).

The limit above is not listed as a known issue: with f voters dead, the standby's death is one more than a cohort can bear, whether it comes just before its seat or just after.

That was tried again, with the standby killed between its answer and its seat. The arc serves again as soon as either it or the dead voter is back, with the saved write (`TestAnArcServesAgainAfterALeaversSuccessorDiedAsItWasSeated`).
Refusing a handoff that leaves no fault to spare would not help: the leaver's cohort has none either. What [R499](R499-wiped-peer-leaves-unheard.md) left is fixed by KN14.
