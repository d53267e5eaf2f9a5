# Y7: a captured arc's time got a write to other arcs applied twice

**How it showed.** A transfer between two honest arcs was dated three hours ahead, on the word of a third. A liar played it then.

**Cause.** All requests shared one clock, which any arc could set.

**Fix.** The client keeps each arc's last certified time apart, and dates an attempt only by its own arcs. It no longer extends a certified time by its monotonic clock: the arc could not know of such a date, and so could not void it (T11). For the same reason it goes by no cohort's start but a founding one.

**Tests.** `TestACapturedArcsTimeCannotGetAnotherArcsWriteAppliedTwice`, and the search of T1, where a third arc lies.

**Cost.** A write to an arc that the client has not heard from for 18 minutes waits for a probe, which is one more block. Before, a client paid that once. On a large ring most writes of a quiet client will pay it.
