# R190: a sweep forgot which addresses were silent

**How it showed.** `TestAddressesThatNeverAnswerHoldUpOtherDialsOnlyAtFirst` failed about one run in 25: a dial to a live peer waited 5 s.

**Cause.** Every 30 s, routes with no link and no dial under way are dropped. One whose dial had just timed out lost its mark of silence, so those addresses took the places that R71 keeps for live ones.

**Fix.** Such a route outlives a sweep for a second or two.

**Test.** `TestASweepDoesNotForgetThatAddressesHaveJustBeenSilent`. The first test is unchanged, and passed 400 runs.

**Cost.** A silent route may be kept for one more sweep.

**What failed.** Nothing else was tried. An address that is written to less often is still forgotten, and counts as new.
