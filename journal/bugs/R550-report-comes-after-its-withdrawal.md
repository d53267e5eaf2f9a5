# R550: a report that comes after its own withdrawal stands

**Open.** If a voter's report reaches the coordinator after its own withdrawal, as when a cut heals, a nearer, ready peer can have no vote until the next churn.

**Concerns** volunteers.

A nearer peer stands by when it could have voted, until the next churn. The voters stop changing in time, and nothing is lost.

**How it showed.** In a sweep at 9bcc3d2, `ringlab sim scenarios/audit-healing.json --seed 52030` broke `settles`. A newcomer had a whole copy 4 s after it joined, and never got a vote.

**Cause.** [Messages may be reordered](../../docs/design/links.md), and the coordinator keeps whichever of a voter's reports came last (`onReport` in `placement/docket.go`). Times are those of `peers.log`.

1. As a one-way cut ended, a voter sent a report that did not name the newcomer, and withdrew it 0.5 s later.
2. At 59.0 s the withdrawal reached the coordinator, 3 ms before the report.
3. At 69.6 s four of the seven voters had named the newcomer. The old report made five, a super-majority, which agreed only on seating two standbys.
4. That change was the second since churn for three of the new voters, so the newcomer could only stand by.

The harm is that of [R430](R430-withdrawn-report-is-used.md) and [R472](R472-report-outlasts-a-restart.md).

**Tests.** `TestAReportThatComesAfterItsWithdrawalCostsNoNewcomerItsVote` shows it. It fails at 54c3343 too, which plays the seed differently and passes it.

**Why it is not fixed.** It was found after the code was frozen for the last promise check, and no fix was tried.
A report has a signed time, so the coordinator could keep the later one. That must allow for a voter whose clock steps back, and would not mend a withdrawal that is lost.
