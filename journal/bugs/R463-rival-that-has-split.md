# R463: a losing recovery went on serving if either side had split

**Found by** following a tester's suspicion of [R371](R371-rivals-both-serve.md)'s fix. Of 28 simulated pairs of histories with halves of equal epochs, none showed it. Unequal epochs did.

**Showed.** The loser's halves were in epochs 3 and 4, and the winner was anchored whole in 4. The later half stopped. The earlier one confirmed a write 30 s after the sides met, which no new client could read.
With the winner's halves in 4 and 3, and the loser whole in 3, the loser never stopped or warned, and its client could not find the winner's earlier half.

**Cause.** Three rules took a higher epoch for a later state, which holds only within one history.
A peer ignored a cohort unless it outranked all that the peer held of its arc. A holder waited for a denial from both ends of its arc, but asked only cohorts that outranked it.
And in a directory a retired cohort hid a standing one of no higher epoch.

**Fix.** A recovered holding that the anchor is ahead of asks the anchor's voters, whatever else the peer holds. An end whose anchor was split off too early to descend from the holding needs no denial. A directory passes over retired cohorts.

**Test.** `TestOfTwoRecoveriesOnlyOneServesThoughOneHasSplit`. The first case, run again, lost nothing.

**Cost.** None is known.

**Left.** As in R371, a loser that is behind the anchor confirms writes until the winner's voters have denied it. In the simulator that took up to 10 s after it had the checkpoint. That is [R531](R531-loser-serves-until-denied.md).
If both sides have split and are anchored, each half is judged alone, so the ring may keep one half from each side.
