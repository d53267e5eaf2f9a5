# CL7: one bad bit in a remembered write blocked its key

**Found by** a tester of clients.

**Showed.** With a flipped digit in its deadline, every later get and put of the key exited 75.

**Cause.** Arcs called its withdrawal early, and the client asked again without end.

**Fix.** An attempt is dated by one of its own arcs. So if all of them find the deadline too far ahead, it is cut to the latest that one could have.

**Test.** `TestADamagedDeadlineBlocksNoKey`.

**Cost.** That request id is barred for half an hour.

On a busy machine the tester's script often stops in its set-up: it cancels the write after 150 ms, and finds no note to damage. With 20 ms that happened in 5 runs of 5, and with 400 or 600 ms in none of 6, so the write had probably not been sent. All 10 runs that had a note were right.
