# R473: one `leave` brings back every shedder that keeps a spare

**Open.** One `leave` can bring back several peers that shed the arc, not just one, if they still keep spare copies of it.

**Concerns** volunteers.

This is a case that the fix of [R471](R471-a-leave-recalls-all.md) left.

**Found by** a tester of that fix, on real peers, in 2 of 2 runs.

**Shows.** Three voters of seven shed an arc, as their capacities fall for a minute. Over five minutes later one voter leaves. Two of the three come back and vote, where each loss should call one, and a sound standby loses its place. Nothing is lost.

**Cause.** A peer that keeps a spare tells the voters that it is behind, not that it has shed the arc (`placement/guest.go`). So any churn seats it, beside the one that the loss calls back.
In eight simulated runs with the tester's timing, one came back in the three runs with no spare, and one more for each spare in the other five. With capacities low for seven minutes, one came back every time.
The tester's script was run twice more on real peers. Each time two had spares, and all three came back.

**Test.** `TestALeaveRecallsOnePeerThatShedTheArcThoughOthersHaveSpares`, which is marked. Its peers shed for a metered link, which leaves each a spare.

**Why it is open.** Such a peer fetches only what has changed, so `no_bouncing` does not count its return. Voters use the same answer to take back a holder that was away.
Changing it could delay a repair to save a change of cohort. No fix was tried.
