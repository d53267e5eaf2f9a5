# R62: an arc that stood at a future time erased no remembered value

This was left of [G7](G7-arcs-apart-in-time.md).

**How it showed.** An arc's clocks were a year ahead until that had settled, and were put right. A value that a transaction then read and deleted was still in its remembered result 16 hours later.
So was one in a sound arc that shared the transaction.

**Cause.** Results go by the arc's time, which stands still, and a shared transaction is dated by the arc that is furthest ahead. No block said what the voters' clocks read.

**Fix.** Under rules 5, a block whose time is over 12 minutes ahead of its coordinator's clock begins with that clock's reading, if it has a probe for the time or a chore that names memos (`txn/clock.go`).
Voters refuse a reading that is 6 minutes off theirs, and such a block with none. A chore notes the clocks in a memo that is dated over two hours ahead, and another erases its values 91 minutes later.
The id and its verdict stay, so nothing can apply twice. A later resend ends `outcome_unknown`, and says that it committed.

**Tests.** `TestAnArcWhoseLeapHasSettledStillForgets` failed before, and now has the shared case too. `TestValuesInAStandingArcGoAfterTheirHourAndTheIDStays` and `TestVotersCheckACoordinatorsClock` have the arc's side.

**Cost.** Such values go after about 2 hours 35 minutes, and not 91. If the clocks leap again between the two chores, they go early. In a standing arc, a coordinator whose clock is over 6 minutes off loses its role, as it would in any other.

**Rejected.** Having senders submit the reading. One at the edge of what voters accept could then turn them against a sound coordinator.

**What is left.** The ids themselves stay: [R120](R120-ids-in-a-standstill.md).
