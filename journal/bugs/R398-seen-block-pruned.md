# R398: a client stopped refusing an arc that had gone back, once the arc had pruned that height

**Found by** a tester of R320's fix, on real peers.

**Showed.** Every home was restored, and a new client wrote on. A running client with a later receipt was refused for 1,500 blocks. Then it was given the old value, and its put was saved.

**Cause.** A holder compared the client's block with its own at that height, and took having none for agreement.

**Fix.** A request also names the height at which that block's term began. Restored voters always open a term, and holders keep each term's first and last block for weeks, through handoffs.

**Test.** `TestAWriterRefusesAnArcThatHasGoneBackHoweverFarItGoesOn`.

**Cost.** A client that has written to an arc now sends what it has seen in every later epoch too, which is about 55 bytes a request.

**Left.** A client that has only read has no receipt, and knows only a height. One that misses a whole epoch starts afresh. Both are then new clients, as in [K3](K3-old-disks.md).

## A backup of stopped peers

**Found by** a tester of the first fix, who made the backup with every peer stopped. Both histories then open a term at the same height, and looked alike.

**Fix.** A request also names its block's time, which the receipt proves. Under rules 5 a base and a milestone carry the earliest and latest time of their term's blocks so far.
A holder refuses a time outside those, and compares hashes where a milestone is at the client's very height.

That cannot refuse a sound client, whatever the clocks do: the bounds are the least and greatest of the committed blocks' own times, and the client's block is one of them. So the rule needs no eras.
A holder that copies the arc gets them from more than f voters, in the vouched base and in the milestones. Bounds that are not known are zero, and exclude nothing.
A recovery's tip leaves them out, since its hash must be the same at survivors that have and have not committed it.

**Tests.** `TestAWriterRefusesAnArcThatHasGoneBackToABackupOfStoppedPeers`, which goes on until every holder is replaced, and `…ToTheHistoryBeforeARestore`. Both fail without the rule.
`blocklog/conflict_test.go` has times that swing, a copy in mid-term, unknown bounds and the tip. With a print in the new rule, no other test of `internal/node` met a refusal by it.

On four real peers the tester's script was refused at height 2,305, where it had been given the old value. So it was after an upgrade from d6ef6ac a peer at a time, and on homes that 54c3343 had stored.

**Cost.** A request is 9 bytes longer, and so is the average milestone. A newcomer's first answers grow by up to 45%; pages of the older past are sent without times.
Builds since the second release that lack these fields cannot decode them, so a ring of those must stop to upgrade. Its data opens.

The longer requests moved `TestANewcomerOnASlowLineGetsTheArcsPastOnce` over its limit, though it had held at only 7 of 11 shifts before. A newcomer repeated its first question after 0.5 s,
so each voter sent its whole ancestry two or three times. It now waits 2 s, and gets 7 or 8 answers where it got 14 to 18. A lost first question costs 1.5 s more.

**Not taken.** A random number in the votes of a term that follows a restart: the second release's clients could not decode a receipt with another field.
The first block's time alone: an honest term's time can go back below it.

**Left.** [R440](R440-clocks-restored-too.md).
