# R472: a voter that restarts cannot withdraw its report

**Open.** If a voter restarts within seconds, just as a change is being agreed, its outdated report can leave a nearer, ready peer with no vote until the next churn.

**Concerns** volunteers.

A nearer peer stands by when it could have voted, until the next churn. The arc still settles in time, and nothing is lost.

**How it showed.** A reading of [R430's fix](R430-withdrawn-report-is-used.md) suspected it, and a test then showed it. No scenario has.

**Cause.** A voter keeps only in memory that it has reported, and to whom. After a restart it makes no report for 15 s, while the coordinator keeps the old one for 24 s.
That can complete a super-majority which leaves a newcomer out. It matters only if the change is the second since churn, and the restart was too quick to be noticed, since a noticed one is churn itself.

**Tests.** `TestAReportFromBeforeARestartCostsNoNewcomerItsVote` shows it. `TestAnOutdatedReportCostsNoNewcomerItsVote` is the same with no restart, and passes.

**Why it is not fixed.** Three fixes were weighed, and none was built. Each touches every restart or every change, for a small harm.

- A withdrawal at every start. The coordinator counts withdrawals among the reports that it has gathered, so after many restarts it would act on the first q, and leave out more.
- Keeping the report on disk. That is a new stored record, and a sync before each change.
- Dropping a voter's report when its link breaks. A report is repeated as seldom as every 20 s, so a poor link would delay the filling of a dead voter's seat.
