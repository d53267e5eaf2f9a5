# FI4: in an app with members, a held-up call applied after its resend was told `full`

**Fixed.** A tester of [R640](R640-resend-told-full.md)'s fix found it, on real peers. The same fault in a `PUT` with several tags is still open there.

**Cause.** A call's age began only once it had its groups' secrets.

**Fix.** It begins before they are asked for.

**Test.** `TestACallsWaitForItsGroupsSecretsCountsTowardsItsAge`.

**Cost.** None beyond R640's.
