# FA5: a member's refused write timed out on a healthy ring

**Found by** a tester of the fixes to outcomes.

**Showed.** A payment and a put, with no right to the group, ended `outcome_unknown` for some places of their groups. No release had this.

**Cause.** [ME3](ME3-a-resend-was-told-that-it-failed.md)'s inquiry named an arc to go last. That waited for the others, and the payee's waited for a yes.

**Fix.** An inquiry asks all its arcs at once.

**Test.** `TestAnInquiryEndsWhereverItsGroupsLie`.

**Cost.** None was measured.
