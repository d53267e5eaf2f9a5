# MS90: a host's disk capped the room for declared data

**Found by** the first run of [the target with wide arcs](../target-with-wide-arcs.md), in which 64 arcs became 243 and the ring answered 16% of the storm's writes.

**Cause.** A peer's budget is the lesser of its capacity and its disk. The lab's peers saw their host's real disk, which had 8 GB free, so homes of 20 GB offered 7.5.
Arcs of 4 GB are large beside that, and split for room as they should. The simulator gives each peer the scenario's disk, so it never showed this. Earlier runs on such hosts had the same small budgets, with arcs that could not split.

**Fix.** The lab's file system adds the declared bytes to its room.

**Test.** `TestDeclaredDataNeedsNoRealRoom`.
