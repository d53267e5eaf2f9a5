# G7: reads across arcs failed after clocks had been ahead (also P4)

**How it showed.** After a leap had settled, a read of a key in each of two arcs was `unavailable` until that time came.

**Cause.** Each arc stood at its own time, an attempt is valid for one minute, and the client's one clock swung between them.

**Fix.** An attempt is dated by the arc that is furthest ahead. One that finds it early is asked again with another's yes, which the rules already accepted. Under rules 5 another's `duplicate` does as well, for resends.

**Tests.** `TestClocksThatWereAheadForHoursLeaveNothingBroken`, in `node` and in `client`.

**Cost.** Such transactions take a further round.

**What failed, or is left.** An arc that stands at a future time still forgets nothing until then, and its partners keep their marks of those transactions as long. That was [R62](R62-arc-ahead-forgets-nothing.md). Letting it run on needs a time for each arc in every attempt.
