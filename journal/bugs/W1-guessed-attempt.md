# W1: a liar applied a write that had ended `unavailable`

**How it showed.** 27 of 33 writes that timed out before their retry was sent were applied all the same.

**Cause.** One signature covers a batch and travels with each member. A retry differs from the last attempt only in its number and deadline, so whoever saw that one could rebuild it.

**Fix.** A retry that shares a signature counts as sent once it is signed. A first attempt cannot be guessed, since its labels are sealed afresh.

**Tests.** `TestAWriteThatEndsUnavailableIsNeverApplied`.

**Cost.** Those calls end `outcome_unknown`.

**What failed, or is left.** Random bytes in each attempt would keep `unavailable`, but need a new record. Not built.
