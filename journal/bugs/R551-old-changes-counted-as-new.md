# R551: a voter that catches up counts old changes as new

**Open.** If a voter catches up after a cut, and takes the changes of voters that it missed for new ones, a nearer, ready peer can have no vote until the next churn.

**Concerns** volunteers.

A nearer peer stands by when it could have voted, until the next churn. The voters stop changing in time, and nothing is lost.

**How it showed.** In a sweep at 9bcc3d2, `ringlab sim scenarios/audit-healing.json --seed 52033` broke `settles`. A newcomer had a whole copy 4 s after a long cut healed, and never got a vote.

**Cause.** A voter [allows two changes after churn](S7-late-changes.md), and dates each by when it saw it (`windowAfter` in `placement/window.go`). Times are those of `peers.log`.

1. The voters changed at 31.4 s. A standby behind the cut saw that only at 50.4 s, as the cut healed. The next change, at 52.8 s, gave it a vote.
2. It took both to have come since the churn, so it reported the newcomer as fit only to stand by.
3. At 71.3 s its report and four that called the newcomer due a vote made a super-majority, which agreed only on seating three standbys. Two more voters were a few seconds from reporting.
4. That change was the second since churn for four of the new voters, so the newcomer stood by.

**Tests.** `TestAVoterThatCatchesUpCountsNoOldChangeAsNew` shows the wrong report. It fails at 54c3343 too, which plays the seed differently and passes it.
`TestOldChangesCostANewcomerNoVotersReport` is the same with a voter that kept up, and passes.

**Why it is not fixed.** It was found after the code was frozen for the last promise check, and no fix was tried.
A change could be dated by its block's time. That would make the limit of two changes depend on the ring's clocks, where it now needs only the voter's own.
