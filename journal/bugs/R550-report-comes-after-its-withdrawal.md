# R550: a report that comes after its own withdrawal stands

**Fixed.** If a voter's report reached the coordinator after its own withdrawal, as when a cut heals, a nearer, ready peer could have no vote until the next churn.

**Concerns** volunteers.

**How it showed.** At 9bcc3d2, `audit-healing` with seed 52030 broke `settles`. A withdrawal came 3 ms before its report. Ten seconds later that report completed a super-majority which left a newcomer out.

**Fix.** Nothing is withdrawn any more. The coordinator [polls the voters](../polls.md), and only their answers make a change.

**Test.** `TestAReportThatComesAfterItsWithdrawalCostsNoNewcomerItsVote`.
