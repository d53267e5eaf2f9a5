# FA1: after a reset, a saved payment's resend was told to take a new id

**Found by** a tester of the fixes to outcomes.

**Showed.** A member paid and put in one transaction, was reset, and resent it. It got `invalid`, and a new id then paid twice.

**Cause.** Arcs noted the secret of the first value. That was the payment's entry, which names none, so they were sure that the requests differed.

**Fix.** Under rules 7 they note that of the first value that is no record. The answer is then `outcome_unknown`, as when the put comes first.

**Test.** `TestAResendAfterAResetIsNeverToldToTakeANewID`.

**Cost.** None was measured. A request that was first sent under rules 6 still gets `invalid`.
