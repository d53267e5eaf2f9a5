# R398: a client stopped refusing an arc that had gone back, once the arc had pruned that height

**Found by** a tester of R320's fix, on real peers.

**Showed.** Every home was restored, and a new client wrote on. A running client with a later receipt was refused for 1,500 blocks. Then it was given the old value, and its put was saved.

**Cause.** A holder compared the client's block with its own at that height, and took having none for agreement.

**Fix.** A request also names the height at which that block's term began. Restored voters always open a term, and holders keep each term's first and last block for weeks, through handoffs.

**Test.** `TestAWriterRefusesAnArcThatHasGoneBackHoweverFarItGoesOn`.

**Cost.** A client that has written to an arc now sends what it has seen in every later epoch too, which is about 55 bytes a request.

**Left.** A client that has only read has no receipt, and knows only a height. One that misses a whole epoch starts afresh. Both are then new clients, as in [K3](bug-K3-old-disks.md).

**Open.** A tester of the fix made the backup with every peer stopped. Both histories then open a term at the same height, and look alike.
`TestAWriterRefusesAnArcThatHasGoneBackToABackupOfStoppedPeers` shows it, and is marked. Two ways were weighed, and neither was built:

- Milestones could hold their blocks' times, since the other history's term begins after the client's block. But an honest arc's time can go back too, so the rule must know of eras, or it shuts sound clients out.
- A term that follows a restart could be made unlike any other, by a random number that votes and milestones both carry.
