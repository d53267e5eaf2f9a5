# R263: starved arcs could use up the overlay's searches

**How it showed.** A voter in 32 starved arcs asked for 2,912 different regions in 105 s. The overlay runs 256 searches, and calls any further region known.
So some arcs would go unsearched, and their own regions unexplored. The count was measured with a stand-in overlay; that effect was only read from the code.

**Cause.** [R27](R27-far-willing-peer.md)'s regions were laid out from each arc's centre, in steps that moved with every change in the estimate of the ring's size.

**Fix.** They lie on one grid for all arcs, whose step changes only when the estimate has moved by about a fifth.

**Test.** `TestStarvedArcsShareTheirSearches`.

**Cost.** One arc's search has up to 40 regions, where it had 32.
