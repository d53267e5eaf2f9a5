# FN3: peers with the right time decline an arc whose voters' clocks are wrong together

**Open.** If a super-majority of an arc's voters are over 5 minutes out together, as a ring's only founder can be, peers with the right time decline the arc and warn. It then replaces no voter until those clocks are put right, though `health` calls it healthy.

**Concerns** stewards.

**Found by** a tester of the fix for [PC24](PC24-a-wrong-clock-was-a-hidden-absence.md), which caused it, on real peers.

**Showed.** With four voters 45 s fast, both standbys gave up their places, and two deaths stopped the arc. A ring whose only founder was 45 s fast never grew. Version 0.4 healed in both cases.

**Cause.** A peer declined once q voters were 30 s ahead. But it can still vote under a coordinator like itself, whose blocks the others take if they lag by under 5 minutes.

**Fix.** In part: a peer declines only beyond those 5 minutes. That gives up PC24's fix for clocks that are a little slow. Undoing all of it would let two newcomers in the wrong time zone stop a sound arc ([PC26](PC26-newcomers-with-wrong-clocks-stopped-an-arc.md)), which is likelier than what is left here.

**Tests.** `TestStandbysReplaceDeadVotersWhoseClocksAreAllALittleFast` failed before. `TestStandbysReplaceDeadVotersWhoseClocksAreAllFarOut` is marked.

**To try.** Let such a peer keep a standby's place, and take only a seat that is empty or an absent voter's. That could also end what is left of PC24. `health` should show the difference in clocks.
