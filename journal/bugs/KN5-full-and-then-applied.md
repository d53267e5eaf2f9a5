# KN5: a write applied after its only answer was `full`

**Found by** a tester of old suspicions.

**Showed.** A caller hung up on a gateway whose uplink was down, resent to another, and got 507. Room was freed, the uplink returned, and the write applied.

**Cause.** The resend [withdrew](R640-resend-told-full.md) the first call's attempt. That call took this for contention, and signed a later one.

**Fix.** Such a withdrawal reaches a fixed time ahead, so its floor tells when it was made. A call that may have begun before then ends, and does not try again. A later call may still use the id.

**Test.** `TestAWriteWhoseResendWasToldFullDoesNotApply`.

**Cost.** Of two calls at once with one id, one may end `outcome_unknown` if the other needs a loan of quota. That was not measured.
