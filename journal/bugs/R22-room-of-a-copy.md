# R22: `settles` wanted a vote for a peer with no room

**How it showed.** A lighter `home-refill`, at 80 peers and seed 104, broke `settles` in one arc: "peer82 should vote".

**Cause.** The checker's. That peer had a budget of 2 GB and was copying another arc of 1 GB, so it rightly declined a second. The checker counted only the bytes that had arrived.
The earlier `settles` had the same fault.

**Fix.** An arc that is being copied takes its whole size of a peer's room. The same record then holds.

**Test.** `TestAnArcThatIsBeingCopiedTakesItsWholeRoom`.
