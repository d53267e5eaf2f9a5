# R382: one of several concurrent resends was told that its id was too old

**Found by** reading `run.attemptEnded`, and then shown by a test with lost and slow messages.

**Showed.** Four clients sent one transfer at once. It applied once, but one of them got `outcome_unknown`, "too old to judge".

**Cause.** That client held one arc's yes, and missed the other's no. Its attempt was aborted and a rival's committed, so the other arc's next answer was a duplicate.
A yes beside a duplicate was taken to mean that the first arc had forgotten the request.

**Fix.** The client makes one more attempt. That begins after the commit, so a yes to it does mean that.

**Tests.** `TestConcurrentResendsAllGetTheOutcome` and `TestARequestThatOneArcHasForgottenIsTooOld`.

**Cost.** A true "too old" of this kind takes one more round.
