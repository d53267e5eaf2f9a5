# CL12: a busy group's watchers on one client queued behind each other

**Found by** a tester of watches and changes, on real peers.

**Showed.** 400 callers of one gateway, 150 ms from the ring, had silences of 33 s at the median. The manual promises news within 30 s.

**Cause.** Each cursor was read in turn. In a busy group each read ended at another height, so the cursors never met.

**Fix.** Up to 64 cursors are read together, and those that are answered at one height become one.

**What failed.** At first it read fewer after a timeout, and only a full page raised that again. So after an outage it read them one at a time for good, as a tester of this fix found (FM4). The test now has that case too.

**Test.** `TestABusyGroupsWatchersDoNotQueueBehindEachOther` failed before.

**Cost.** None measured.
