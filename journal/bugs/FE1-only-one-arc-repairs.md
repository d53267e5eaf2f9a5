# FE1: voters that differed in several arcs repaired only one an hour

**Found by** a tester of LK1's fix, on real processes.

**Showed.** Some of those arcs took no write until the voters were restarted again.

**Cause.** A peer allowed itself one extra scrub an hour, for all its arcs together.

**Fix.** Each holding has its own hour. A peer still scrubs one at a time.

**Test.** `TestVotersRepairEveryArcInWhichTheyDiffer` failed before.

**Cost.** Liars in all of a peer's arcs can have it read each once an hour, where it read one.
