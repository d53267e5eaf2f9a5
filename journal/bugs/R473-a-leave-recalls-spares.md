# R473: one `leave` brings back every shedder that keeps a spare

**Fixed.** One `leave` could bring back several peers that shed the arc, not just one, if they still kept spare copies of it.

**Concerns** volunteers.

**Cause.** A peer that kept a spare told the voters that it was behind, not that it had shed the arc. So any churn seated it, beside the one that the loss called back. The fix of [R471](R471-a-leave-recalls-all.md) left this case.

**Fix.** It says that it shed the arc, spare or not. The spare still shortens its copy when it is called back.

**Test.** `TestALeaveRecallsOnePeerThatShedTheArcThoughOthersHaveSpares`.
