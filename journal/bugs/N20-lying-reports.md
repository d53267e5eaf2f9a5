# N20: two lying cards held a peer's uplink at 0.5 Mbit/s

**Showed.** They reported a queue and loss, and honest voters got 0.1 Mbit/s.

**Cause.** The uplink believed what the last two cards to speak agreed on.

**Fix.** `link/panel.go`: twice a second each card's reports are compared with the median peer's. One with 18 ms or 9% more is left out for 5 s. In trouble, quiet peers are pinged so that there is a majority to compare with. Pinging busy ones too slowed a 1 Mbit/s uplink. The pacer still runs on two fresh reports, since a median is too stale to steer by.

**Tests.** `TestTwoCardsCannotSlowAPeersUplink`, `TestLiarsCannotSlowAnIdlePeersUplink`.

**Cost.** A liar is believed for half a second after each 5 s.

**Many liars.** By reading, lying peers that are most of those heard can still slow the uplink. The test's liar could not. With 13, 16, 24 and 48 of them beside 12 honest peers, the pacer never ended below 29.7 of the line's 30 Mbit/s
(`TestSixteenLyingPeersCannotSlowAnUplinkToTwelve`). From 24 on, blocks got 5.9 Mbit/s, as they do beside 14 honest peers that take as many answers. A cleverer liar was not tried.
The remedy would be to give a say only to fellow voters, of whom at most a third lie.
