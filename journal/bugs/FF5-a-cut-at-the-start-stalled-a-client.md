# FF5: a short cut at a client's start stalled its request

**Found by** a tester of the fixes.

**Showed.** After a cut of 8 s, a listing in an arc that was not remembered ran to its timeout. No release had this.

**Cause.** The client stopped asking its seeds for checkpoints when no known arc had a request. One that awaited a lookup did not count.

**Fix.** It asks for as long as any request waits.

**Test.** `TestACutAtItsStartHoldsUpNoRunThatRemembersAnotherArc`.

**Cost.** None was measured.
