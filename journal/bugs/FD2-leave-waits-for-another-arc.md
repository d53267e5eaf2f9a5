# FD2: `leave` waits for an arc that the peer never held

**Open.** `leave` does not end while a nearby arc is out. It says whether the peer can be stopped.

**In full.** `leave` hands everything over, but does not end while any nearby arc is out. It names that arc, and says whether the peer can be stopped.

**Concerns** volunteers.

**Found by** a tester of [KN14](KN14-leaving-with-a-seat.md)'s fix, on 12 real peers. It is that fix's price.

**Cause.** A peer cannot tell a new disk from a wiped one, so every peer needs each arc's proof that it has no seat there.

**Not built.** A peer could get those proofs once, soon after its disk begins, and store that it has. It would then need none to leave.

**Test.** `TestASoundPeerLeavesThoughAnotherArcIsOut`, marked.
