# CL7: one bad bit in a remembered write blocked its key

**Found by** a tester of clients.

**Showed.** With a flipped digit in its deadline, every later get and put of the key exited 75.

**Cause.** Arcs called its withdrawal early, and the client asked again without end.

**Fix.** An attempt is dated by one of its own arcs. So if all of them find the deadline too far ahead, it is cut to the latest that one could have.

**Test.** `TestADamagedDeadlineBlocksNoKey`.

**Cost.** That request id is barred for half an hour.
