# R551: a voter that catches up counts old changes as new

**Fixed.** A voter that caught up after a cut took the changes of voters that it had missed for new ones, so a nearer, ready peer could have no vote until the next churn.

**Concerns** volunteers.

**How it showed.** At 9bcc3d2, `audit-healing` with seed 52033 broke `settles`. A standby saw a change 19 s late, got a vote in the next, and took [the two that churn allows](S7-late-changes.md) for used up.

**Fix.** A peer that was not [polled](../polls.md) for a change dates it by its block's time (`dateOf`). Those that were polled go by their own clocks, and more than f of them are honest.

**Test.** `TestAVoterThatCatchesUpCountsNoOldChangeAsNew`.
