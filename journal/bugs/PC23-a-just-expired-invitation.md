# PC23: `join` with an invitation that had just expired gave a JSON error

**Found by** the tester who checked the promises, on real peers.

**Showed.** Exit 1 with `unexpected end of JSON input`, where the manual promises `not_found`.

**Cause.** The overdue grant still admitted the request, whose own get then let it lapse. `Join` did not look whether the get had found anything.

**Fix.** It does now.

**Test.** `TestAnInvitationThatHasJustExpiredIsNotFound` failed before.

**Cost.** None.
