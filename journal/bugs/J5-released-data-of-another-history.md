# J5: a scout let released data go that might be the last of a history

**Fixed.** A reviewer of R820's fix suspected it. It was shown on one node, and not on real processes.

**Cause.** Once a scout had found that the arc served without a peer's history, only a whole holding waited for its owner. Data that the peer had handed to that history's next cohort was redated, and its blocks deleted.

**Fix.** Such data is marked on the disk. No commit or copy of the other history takes it, `status` warns, and `rejoin --accept-loss` gives it up.

**Test.** `TestReleasedDataOfAnotherHistoryGoesOnlyOnItsOwnersWord`.

**Cost.** That peer stays out of the arc until its owner acts. Spares and unfinished copies still go, as they may for room at any time.
