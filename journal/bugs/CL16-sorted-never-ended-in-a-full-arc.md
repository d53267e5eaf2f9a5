# CL16: in a full arc, `Sorted` never ended and a new follower never got its copy

**Found by** a tester of watches and changes, on real peers.

**Showed.** 3,000 keys, of which ten expired each second, gave no answer in 60 s, for 42 MB. A new watch gave 38 resets in 20 s.

**Cause.** A full arc dropped every tombstone at once. So any deletion during a listing of several pages sent its reader back to the start, and `Sorted` had no bound on that.

**Fix.** Under rules 7 a full arc keeps 24 bytes of tombstones for each key that the group still has, which is about one deletion in ten. Deleting every key still frees all their room. `Sorted` ends `unavailable` after six resets.

Keeping the last minute's instead would need a timer, would not do for a slow reader, and would hold room after a group was emptied.

**Test.** `TestAFullArcKeepsEnoughDeletionsForAReaderToFinishItsListing` failed before. `TestSortedEndsThoughItsGroupKeepsBeingReset` has the bound in `Sorted`, and fails without it.

**Cost.** That room, in a full arc.
