# RU3: a member asked an arc of rules 6 to keep its id

**Found by** a tester of request ids, by reading. It was then shown in a test of two arcs.

**Cause.** A member's first sending is dated without the arc that votes last, if that has only shown its time. It marked a made-up id as one to keep, though that arc might have rules 6, which take the mark for a part of the date.

**Fix.** With a made-up id it goes by all of its arcs.

**Test.** `TestAFirstSendingAsksNoLastArcOfRules6ToKeepItsID` failed before.

**Cost.** Such a sending may first have to ask that arc for the time.

**Since [the stop for rules 8](../one-stop.md),** every arc keeps such ids, so the fix and its test went.
