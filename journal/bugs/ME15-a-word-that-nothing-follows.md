# ME15: a member's payment sent the payee's arc a useless message

**Found by** running `TestBusyMembersPaymentsStillReachThePayeeLast` on other seeds. It failed so on 39 of 60.

**Cause.** A member's client insists that its own arc vote at once. The coordinator took that for the leading half of a paired payment, and told the other that it had proposed it. That one rightly ignored it, so no answer was wrong.

**Fix.** A transaction that names its last arc is never paired.

**Test.** `TestBusyMembersPaymentsStillReachThePayeeLast`, with `RINGCOHORT_TEST_SHIFT` from 1000 to 60000.
