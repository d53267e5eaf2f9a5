# KN14: `leave` succeeded on a wiped peer that still had a seat (also FD1)

**Found by** a tester of old suspicions, on 12 real peers.

**Showed.** A wiped voter reached the ring, but none of its arc's voters. `leave` said that it had handed everything over, and one more death stopped the arc.

**Cause.** [R499](R499-wiped-peer-leaves-unheard.md)'s fix trusted 10 s in touch with any peer. A peer that had found one of its arcs did not wait at all.

**Fix.** Every leaving peer, once it holds nothing, has each arc in which it could have a seat commit a fresh entry, in a cohort without it. The timer is gone.

**Failed.** Taking one holder's word for the cohort. A tester of that fix found that a replaced voter which had just restarted was believed (FD1).

**Test.** `TestAWipedPeerThatReachesNoneOfItsFellowsHasNotLeft` and `TestAWipedPeerDoesNotLeaveOnAFormerVotersWord`.

**Cost.** About 66 small commits at the end of each `leave` in a large ring, which was not timed. It waits while a nearby arc is out: [FD2](FD2-leave-waits-for-another-arc.md).
