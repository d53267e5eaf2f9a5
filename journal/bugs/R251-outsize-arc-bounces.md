# R251: an arc that had outgrown its room bounced between peers

**How it showed.** In a test of [R12's fix](R12-junk-fills-holders.md), with no liar and no churn. Eight peers had equal budgets, and one of eight arcs had half of one. It changed cohort five times in 12 minutes,
and copies of it stalled. Before that fix it never moved.

**Cause.** Peers shed by an arc's room, but accepted by the whole budget. So a peer took an arc that it would shed as soon as it was seated, or could not finish copying.

**Fix.** A peer accepts an arc only if it fits its room in 80% of the budget, and leaves each arc that the peer holds and offers its room in 90%.

**Test.** `TestAnArcThatIsShedForItsRoomDoesNotBounce`.

**Cost.** An outsize arc has fewer takers: see [R252](R252-no-copy-past-the-room.md).
