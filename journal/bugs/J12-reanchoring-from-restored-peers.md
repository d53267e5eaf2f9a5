# J12: a steward who reached only stray peers anchored a serving arc again

**Found by** a tester, as a suspicion. A test on real processes then showed it.

**Showed.** The last signer's `--via` named a peer that knew no other. The arc looked silent, and she completed a draft that put it out of reach.

**Cause.** Her checks asked only the peers that she was given, or that answered last.

**Fix.** The drafter, the last signer and a late `publish` ask every peer that she remembers, present and former, as `recover` does. Each signer must also [accept loss](R82-reanchoring-a-serving-arc.md).

**Test.** `TestTheLastSignerDoesNotAnchorAgainAnArcThatServes`.

**Cost.** `--reanchor` dials up to 64 more addresses.
