# J49: lying standbys kept a dead voter seated

**Found by** [the searching liar](../searching-liar.md), on seed 3,579 of `seats` at 33ee496. Two standbys that answered only half of the voters kept a dead voter seated for 182 s.

**Cause.** That seed was not traced. In the test of the same lie, a voter that found a standby ready invited nobody else, though too few voters agreed to seat it.

**Fix.** 624dcb4a, made for this kind of lie: once a peer has been reported ready for 15 s in vain, the next is invited too. So are f more, once a seat has had no ready taker for 5 s.

**Test.** `TestFourLyingStandbysCannotKeepADeadVoterSeated`. The seat is filled after 56 s, and after 122 s with those two rules taken out. Seeds 3,579 to 4,178 of the search now show no such case.

**The other half** was that some lie made payments wait 4 s, on seed 931 of `ledger-collections-liars`. That run was made again at b906154d, and kept every promise.
All 12,754 transfers were answered, with a p99 of 932 ms against 1,390 before, and no key waited over 2.7 s. Which lie it was is still unknown, and the goal of 850 ms is still missed.
