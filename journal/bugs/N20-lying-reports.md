# N20: two lying cards held a peer's uplink at 0.5 Mbit/s

**Open.** Liars that surround a peer with no vote can halve the speed of its uplink.

**In full.** Lying peers that are most of those that a peer with no vote is sending to, and nearer than the rest, can slow its uplink to under half of its speed. Nothing is lost.

**Concerns** security.

That is what is left. A voter is slowed only if they are also most of its own cohorts.

**Showed.** They reported a queue and loss, and honest voters got 0.1 Mbit/s.

**Cause.** The uplink believed what the last two cards to speak agreed on.

**Fix.** `link/panel.go`: twice a second each card's reports are compared with the median peer's. One with 18 ms or 9% more is left out for 5 s. In trouble, quiet peers are pinged so that there is a majority to compare with. Pinging busy ones too slowed a 1 Mbit/s uplink. The pacer still runs on two fresh reports, since a median is too stale to steer by.

**Tests.** `TestTwoCardsCannotSlowAPeersUplink`, `TestLiarsCannotSlowAnIdlePeersUplink`.

**Cost.** A liar is believed for half a second after each 5 s.

**Many liars.** The test's liar, which is as far away as the rest, slows nothing. With 13, 16, 24 and 48 of them beside 12 honest peers, the pacer never ended below 29.7 of the line's 30 Mbit/s
(`TestSixteenLyingPeersCannotSlowAnUplinkToTwelve`). From 24 on, blocks got 5.9 Mbit/s, as they do beside 14 honest peers that take as many answers.
But 13 that are 2 ms away, and hold their acknowledgements for 70 ms, take the pacer to 12.7 Mbit/s. `TestAMajorityOfNearLiarsCannotSlowAnUplink` is marked, and `TestManyBusyPeersLeaveAnUplinkItsPace` is its control.

**A voter heeds its cohorts.** If three of their members have reported, nobody else sits on the panel, and in trouble only they are pinged. Their paced blocks bear witness too, but no copy does.
With 13 near liars and 12 honest members, the pacer ends at 29.4 to 30.0 Mbit/s while up to 11 of the liars are members, and at 12.7 when all are (`TestAMajorityOfNearLiarsCannotSlowAVotersUplink`).
The tests of pacing that use `cohort` also passed with its members named as such. A peer with no vote has no cohort that it tells the link of.

**Tried before that, and undone.** Only the members of a peer's own cohorts had a say, with 6 liars among 18.

| | Result |
|---|---|
| As it stands | 14.4 Mbit/s. Once the line is full, the honest members' packets are paced and bear no witness, so the liars are still most of those heard |
| Paced packets bear witness too | 32 Mbit/s. But `TestACopyDoesNotOverdriveAnUplinkThatIsSlowerThanTheFirstGuess` failed, with no liar |
