# R499: `leave` on a wiped peer said that it had handed everything over, and it kept its vote

**Found by** a tester of the core, on five real peers.

**Showed.** A peer lost `data/`, and was started to be retired while the others did not answer for 4 s. `leave` exited 0 at once. The peer stayed seated, so one more death stopped the arc.

**Cause.** Holding nothing was taken for having left. An empty peer learns of its places only from their cohorts.

**Fix.** A peer that holds nothing when it is told to leave is `seeking` until some peer of the ring has been up for 10 s, and `leave` waits for that.

**Test.** `TestAWipedPeerDoesNotLeaveBeforeItHasFoundItsSeats`, and the tester's script.

**Cost.** Such a `leave` takes up to 10 s longer, and waits for as long as the ring is out of reach.

That left a peer which reaches the ring but not its own arc. [KN14](KN14-leaving-with-a-seat.md) replaced the wait with a proof.
