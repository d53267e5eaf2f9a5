# HO5: phones could not restart once the public voter had spent its traffic (also FD3, FD4)

**Found by** a tester of handoffs, on four real peers.

**Showed.** A ring's one public voter spent its `--monthly-traffic`. Two of the three others restarted, and never voted again.

**Cause.** A peer that offers nothing relayed nothing, and a restarted voter must hear from a super-majority itself.

**Fix.** Such a peer still relays whatever is to or from a member of an arc in which it votes.

**Failed.** Relaying only prompt messages between two members. A tester of that fix found that a phone then kept coordinating while its large blocks were dropped (FD3), and that no candidate heard the phones' invitations (FD4).

**Test.** `TestPhonesCanRestartBesideAPublicVoterThatOffersNothing` and `TestAPhoneTakesADeadOnesSeatBesideAPublicVoterThatOffersNothing`.

**Cost.** A metered or spent voter carries that traffic, copies included, until it is relieved. That was not measured.
