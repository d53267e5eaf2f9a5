# Z1: an old visit to an arc that had split dropped both halves

**Showed.** With no fault, peers that were invited back to half of their old arc gave its copy up just after signing that they were ready. They were seated blank, and the arc stopped with 11 of 19. ringstress met it unaided.

**Cause.** The visit to the parent outlived the split, and nothing renewed it. When it ran out, `Unlearn` dropped every holding that the parent covered.

**Fix.** `Unlearn` drops only a holding of exactly that arc. Each drop is logged. And since [S2](S2-dropped-holdings.md), a drop no longer makes a peer blank.

**Tests.** `TestPeersRecalledToHalfOfTheirOldArcCanVote`, `TestAnInvitedPeerKeepsItsCopyOfAHalf`.

**Cost.** None. A copy of a half that has no visit of its own is ended by the rule of [S8](S8-interrupted-copy.md).
