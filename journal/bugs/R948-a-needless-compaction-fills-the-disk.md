# R948: a needless compaction filled a nearly full disk

**Fixed.** A store whose values took over half of a full disk of 64 MB could exit with `no space left on device`.

**Concerns** volunteers.

**Cause.** Pebble deletes old tables on a goroutine of its own. Until it had, the store seemed to have almost no room, and so compacted everything again after only 2 MB of writes.
The test that showed it writes on past `Usage`, as no peer should. But `Usage` does not count the backlog, which could grow to half of the store's memory, however large.
The rule is older than the backlog, and the second compaction also came with the backlog switched off. Yet the code before it never exited in 205 runs, and why was not found.

**Fix.** Tables that await deletion count as room when the store decides whether to compact again. The backlog is at most half of the least working room.
Two tests that overfill their disk now give 16 MB back once they have checked that writes do not wait.

**Tests.** `TestTablesThatAwaitDeletionCauseNoCompaction`, `TestNoMemoryLetsABacklogOutgrowTheWorkingRoom`.
