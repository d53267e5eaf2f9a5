# G3: a coordinator committed every write and let none have a receipt

**Showed.** It named only the certificate of each block's empty child. Every write ended as `outcome_unknown`.

**Cause.** A commit without a receipt restarted the entry's clock, and voters with no client dropped it.

**Fix.** The entry stays owed at every voter that times it, and is due when it was (see G2). Such a block makes no app heavy.

**Test.** `TestACoordinatorThatLetsNoReceiptBeMadeIsReplaced`.

**Cost.** A voter that catches up on blocks sends its timed entries round once more.
