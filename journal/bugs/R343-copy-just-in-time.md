# R343: a copy that ended just in time was passed over

**How it showed.** The runs with [quiet ends](../quiet-ends.md) found it: `storm-join` at 40 peers, seed 9201. A nearer peer had its copy 44 s after it joined, and the change at 49 s seated a farther one. It did so at 0e599bb too.

**Cause.** Voters ask a peer that is copying ever more seldom, and by then only every 5 s. They stop waiting at 45 s.

**Fix.** They ask it every second from 31 s after churn until their window closes.

That brought out an older fault in `TestAfterMixedChurnEveryNearerPeerHasAPlaceAndTheArcIsQuiet`. An answer was lost at an epoch's end, and the question was repeated only 15 s later.
The voters took the answer for a return, and changed 64 s after churn. A return now needs two questions that went unanswered.

**Tests.** `TestACopyThatEndsJustInTimeIsNoticed`, and that seed.

**Cost.** Up to 20 more questions from each voter to each such peer.

**Left.** A copy that ends within a second or a round trip of the 45 s can still miss the change, and `settles` would then fail.
