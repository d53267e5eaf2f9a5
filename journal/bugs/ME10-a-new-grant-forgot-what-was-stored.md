# ME10: a new grant or a restore forgot what a member had stored (also BK8, D6)

**Fixed.** A reader of the design found it, and a tester of members showed it. A member that had filled its budget stored as much again after a removal and a new grant.

**Cause.** The count began at 0 with each grant, and nothing was counted without one.

**Fix.** Under rules 7 whatever bears a member's byline is counted, with or without a grant. The count goes with the last of it. What rules 6 had already forgotten is not counted again.

**Tests.** `TestANewGrantRemembersWhatItsMemberHasStored`. `TestMembersCountsAreWhatTheRecordsComeToThroughSplitsAndGrants` works each count out from the records.

**Cost.** An account keeps about 55 bytes for each member whose payment is in its history.
