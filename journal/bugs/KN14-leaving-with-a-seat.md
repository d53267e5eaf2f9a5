# KN14: `leave` succeeded on a wiped peer that still had a seat

**Found by** a tester of old suspicions, on 12 real peers.

**Showed.** A wiped voter reached the ring, but none of its arc's voters. `leave` said that it had handed everything over, and one more death stopped the arc.

**Cause.** [R499](R499-wiped-peer-leaves-unheard.md)'s fix trusted 10 s in touch with any peer. A peer that had found one of its arcs did not wait at all.

**Fix.** Every leaving peer, once it holds nothing, has a holder of each arc in which it could have a seat prove a cohort without it. The timer is gone.

**Test.** `TestAWipedPeerThatReachesNoneOfItsFellowsHasNotLeft`.

**Cost.** About 66 lookups at the end of each `leave` in a large ring, which was not timed. It waits for as long as a nearby arc has no holder in reach.
