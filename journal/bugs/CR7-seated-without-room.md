# CR7: a newcomer was seated in an arc that had outgrown its disk

**Found by** a tester of the core, on real peers.

**Showed.** A peer with a 100 MB disk copied a nearly empty arc. An app saved 130 MB, and the handoff followed. The newcomer fetched blocks until its disk was full and exited, and the arc served no read or delete.

**Cause.** A peer compared an invitation's size with its budget only before its copy. After that it went by its own copy, which lagged.

**Fix.** A peer with no vote declines to any voter whose size for the arc passes its whole budget. Voters ask each entrant again just before a change, and [want it level](CR11-ready-though-minutes-behind.md), so only what is written in those last seconds goes unseen.

**Test.** `TestANewcomerIsNotSeatedInAnArcThatHasOutgrownIt`, and the tester's script.

**Cost.** None. A liar's size changes only the answer that the liar gets.
