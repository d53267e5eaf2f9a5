# W2: a resend within the hour outlived its id

**How it showed.** A resend at minute 59, with a long timeout and a long cut, applied a second time.

**Cause.** The 91 minutes of memory had no slack. The run's 30 minutes began after the request was held, and the memory began at a block's time, which may be 5 minutes slow.

**Fix.** The allowance counts from the app's call (`commit.Call`). It is `MaxLead` less twice `MaxSkew`, so 18 minutes: one skew for the block that applied the write, and one for the block that the resend is dated by.

**Tests.** `TestAResendWithinTheHourAppliesOnce`, `TestAResendThatWasHeldAppliesOnce`.

**Cost.** See T1.
