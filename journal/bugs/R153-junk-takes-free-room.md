# R153: a captured arc's junk keeps other arcs from finding holders

**Open.** A captured arc can take the free room of the peers near it, which then decline other arcs.

**Past the bound.** A captured arc can take the free room of the peers near it, which then decline other arcs that need new holders. Its junk looks like data.

**Concerns** stewards.

**How it showed.** A captured arc filled every peer that had no place in an honest one to 79% of its budget. Two voters of the honest arc retired, nobody took their seats, and it shrank to three.
Junk can also make a holder whose other arcs are large shed those beyond it. For any other holder, see [R254](R254-outsize-arc-sheds-others.md).

**Cause.** [An arc's room](R12-junk-fills-holders.md) protects the arcs that a peer holds, and not those that it may be asked to. The junk also inflates the peer's estimate of the ring's data, and so shrinks its offer.

**Fix.** In part. A peer no longer copies an arc that lies beyond twice the most reach that it may offer, unless it still has an old copy. So the junk reaches about 830 peers, and not all 40,000.
For a lost seat, voters now [plead](R252-no-copy-past-the-room.md), and a peer then fills 90% of its budget. That mends the case above, but not junk that comes first to a peer and takes more.

**Tests.** `TestACapturedArcCannotKeepAnotherFromFindingHolders`, marked. `TestACapturedArcCannotEnlistPeersFarFromIt`, `TestAnArcFindsHoldersInTheRoomThatACapturedOneHasLeft`, and `TestAnArcThatJunkKeepsFromNewHoldersServesOn`.

**Cost.** A voter that loses its disk while it is that far from its arc is replaced, and does not copy it again.

**What failed.** No arc but the whole ring was let take more than three quarters of a budget. The marked test passed, since its honest arc needs a tenth. But a wiped voter then never got back an honest arc that had fitted it, which is R252 again
(`TestAWipedVoterCopiesAnArcThatFitsItsBudget`, `TestAWipedVoterGoesOnWithALargeCopyAfterARestart`). `TestAnArcFindsHoldersInTheRoomThatACapturedOneHasLeft` failed too.

Keeping room for arcs that a peer only offers would hold an honest arc to about half of a budget, or less, before any other is there. Evicting is unsafe for the reason that R12 gives.
