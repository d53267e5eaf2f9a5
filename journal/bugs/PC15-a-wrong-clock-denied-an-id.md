# PC15: a member whose clock was 90 s fast was denied a request id

**Found by** a tester who checked a record against every promise.

**Showed.** `request-id` said that the pass had no right to the group.

**Cause.** Its read for the time was first early. That cast a doubt which only a write can have, and the proof of the time was dropped.

**Fix.** Only writes heed that doubt.

**Test.** `TestAMemberWithAFastClockGetsARequestID`.

**Cost.** None was measured.
