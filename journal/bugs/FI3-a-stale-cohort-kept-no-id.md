# FI3: a client that ran through the upgrade sent an invented id that was not kept

**Fixed.** A tester of [R67](R67-new-client-both-clocks.md)'s fix found it, on real peers. The resend, 96 minutes later, applied again.

**Cause.** The client went by the last cohort that it knew, which had rules 6.

**Fix.** A write under an invented id first hears from each such arc during its own call. One that is under way at the instant when the rules rise counts as sent before.

**Test.** `TestAClientThatRanThroughTheUpgradeHasItsInventedIDKept`.

**Cost.** Until an arc has rules 7, each such write takes one more block there.

**Since [the stop for rules 8](../one-stop.md),** every arc keeps such ids, so the fix went. The test stays.
