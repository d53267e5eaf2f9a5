# V43: a client's writes filled its home's uplink queue

**Found by** a user's script: eight callers put values of 30 kB through a gateway whose uplink has 2 Mbit/s and a deep buffer.

**Showed.** Every packet of that home waited 870 ms.

**Cause.** Two. A message of up to 32 packets skipped its path's pacer until there was loss, and a deep buffer loses nothing.
And a pacer keeps about half of its capacity, which begins as a guess of 8 Mbit/s. Dips should correct that, but they need steady sending, which callers that wait for answers do not give.

**Fix.** Once a client's packet has queued for 140 ms, all but its urgent messages are paced, until 10 s after the queue has gone. If the line then drains well under the guess's floor, that rate replaces the guess, once.
Neither alone helped. Doing the second for peers too starved a copy beside another program's upload.

**Test.** `TestManyMiddlingWritesKeepTheHomesQueueShort`: 890 ms became 36, with as much of the line used. Smaller values [still fill the buffer](CP1-small-writes-fill-a-deep-buffer.md).
