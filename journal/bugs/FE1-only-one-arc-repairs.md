# FE1: voters that differ in several arcs repair only one an hour

**Open.** If the same voters have come to differ in several arcs, as LK1 could make them under version 0.4, some of those arcs take no write until the voters are restarted again.

**Concerns** stewards.

**Found by** a tester of LK1's fix, on real processes.

**Cause.** A peer allows itself one extra scrub an hour, for all its arcs together, and only a coordinator doubts.

**To try.** Pace scrubs by arc, and let every voter of a disputed block doubt. A liar can cause doubts, so the reading that it causes must stay bounded.

**Test.** `TestVotersRepairEveryArcInWhichTheyDiffer`, marked.
