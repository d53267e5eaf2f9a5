# ME7: past its budget, a member's writes hung

**Fixed.** A tester of members lowered a busy member's budget. Its next write got `outcome_unknown` after 5 s, and so did one that had been told `full` about 1,100 times.

**Cause.** A no is final only if it leaves a mark. The mark was charged to the same budget, and with no room for it the arc did not vote.

**Fix.** Under rules 7 such refusals share one mark for the member in the group, which bars all its attempts there up to the latest of their deadlines (`txn/member_floor.go`).

**Tests.** `TestPastItsBudgetAMemberIsToldFullAndItsRefusalsTakeNoRoom`.

**Cost.** A member's vote reads one more record for each group. That was not measured. A delete beside such refusals may need a second attempt.
