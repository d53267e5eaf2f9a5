# N20: two lying cards held a peer's uplink at 0.5 Mbit/s

**Showed.** They reported a queue and loss, and honest voters got 0.1 Mbit/s.

**Cause.** The uplink believed what the last two cards to speak agreed on.

**Fix.** `link/panel.go`: twice a second each card's reports are compared with the median peer's. One with 18 ms or 9% more is left out for 5 s. In trouble, quiet peers are pinged so that there is a majority to compare with. Pinging busy ones too slowed a 1 Mbit/s uplink. The pacer still runs on two fresh reports, since a median is too stale to steer by.

**Tests.** `TestTwoCardsCannotSlowAPeersUplink`, `TestLiarsCannotSlowAnIdlePeersUplink`.

**Cost.** A liar is believed for half a second after each 5 s. Lying peers that are most of those heard still slow the uplink.
