# HO5: phones could not restart once the public voter had spent its traffic

**Found by** a tester of handoffs, on four real peers.

**Showed.** A ring's one public voter spent its `--monthly-traffic`. Two of the three others restarted, and never voted again.

**Cause.** A peer that offers nothing relayed nothing, and a restarted voter must hear from a super-majority itself.

**Fix.** Such a peer still relays prompt messages between the members of arcs in which it votes. It relays no copies.

**Test.** `TestPhonesCanRestartBesideAPublicVoterThatOffersNothing`.

**Cost.** A metered or spent voter carries those messages until it is relieved. That was not measured.
