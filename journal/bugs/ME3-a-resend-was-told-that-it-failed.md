# ME3: the resend of a saved payment was told that it had failed

**Found by** a tester of members.

**Showed.** A payment settled an account, which the owner closed. The resend got `check_failed`. If the payer's account was closed, or a poster's grant removed, it got `denied`.

**Cause.** The client gave up when it could not read a group's secrets, and asked no arc about the id.

**Fix.** It now sends an inquiry: the same request with blank values, under a generation that no group has. Voters give the id's outcome, or else deny it.
A removed member cannot blind its keys' names, so under rules 7 its requests also carry a tag that needs only the pass, which the memo keeps.

**Test.** `TestAResendGetsItsFirstOutcomeThoughTheRightsHaveGone`.

**Cost.** Such a refusal takes one block if the write has its own id. A member's memo is 9 bytes longer. The answer is `outcome_unknown` where the member cannot compare the requests:
a post under rules 6 or from before a reset, or a payment with a note from an account that has closed.
