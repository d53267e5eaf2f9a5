# RV2: a copy for an empty seat slows writes

**Open.** While an arc fills empty seats, its slowest writes can take twice as long.

**In full.** While an arc with empty seats fills them, its slowest writes can take over twice as long. The goal is a tenth more. Nothing is lost.

**Concerns** apps.

**Found by** [a review of changed tests](../testers/changed-tests-sixth.md). It is the case that [R1662](R1662-copies-slow-writes.md)'s test first had.

**Shows.** Seven voters with 10 Mbit/s and 19 seats serve two newcomers, and the write p99 goes from 246 to 605 ms. R1662 reported 496. Each is one seed.

**Cause.** Only copies that no seat waits for [trickle](../trickle.md). The others fill their holders' uplinks, so that the arc soon bears more losses again.

**Test.** `TestCopiesForEmptySeatsRaiseTheWriteP99ByATenthAtMost` is marked.
