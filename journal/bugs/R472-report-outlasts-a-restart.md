# R472: a voter that restarts cannot withdraw its report

**Fixed.** If a voter restarted just as a change was being agreed, its outdated report could leave a nearer, ready peer with no vote until the next churn.

**Concerns** volunteers.

**Cause.** A voter kept only in memory that it had reported, and to whom, so it could not withdraw the report. The coordinator kept it for 24 s. A reading of [R430's fix](R430-withdrawn-report-is-used.md) found this.

**Fix.** A report is only a hint. The coordinator [polls the voters](../polls.md), and only their answers make a change.

**Tests.** `TestAReportFromBeforeARestartCostsNoNewcomerItsVote` and `TestReportsThatNoLongerHoldMakeNoChange`.
