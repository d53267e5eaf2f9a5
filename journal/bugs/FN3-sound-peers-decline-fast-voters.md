# FN3: peers with the right time decline an arc whose voters' clocks are wrong together

**Open.** If most of an arc's clocks are over 5 minutes out together, it replaces no voter, and `health` does not say so.

**In full.** If a super-majority of an arc's voters are over 5 minutes out together, as a ring's only founder can be, peers with the right time decline the arc and warn. It then replaces no voter until those clocks are put right, though `health` calls it healthy.

**Concerns** stewards.

**Found by** a tester of the fix for [PC24](PC24-a-wrong-clock-was-a-hidden-absence.md), which caused it, on real peers.

**Showed.** With four voters 45 s fast, both standbys gave up their places, and two deaths stopped the arc. A ring whose only founder was 45 s fast never grew. Version 0.4 healed in both cases.

**Cause.** A peer declined once q voters were 30 s ahead. But it can still vote under a coordinator like itself, whose blocks the others take if they lag by under 5 minutes.

**Fix.** In part: a peer declines only beyond those 5 minutes. That gives up PC24's fix for clocks that are a little slow. Undoing all of it would let two newcomers in the wrong time zone stop a sound arc ([PC26](PC26-newcomers-with-wrong-clocks-stopped-an-arc.md)), which is likelier than what is left here.

**Tests.** `TestStandbysReplaceDeadVotersWhoseClocksAreAllALittleFast` failed before. `TestStandbysReplaceDeadVotersWhoseClocksAreAllFarOut` is marked.

**What failed.** A peer that had declined was let take an absent voter's seat, when the voters [plead](../../docs/design/placement.md#how-a-change-is-agreed) with it. It was tried in the simulator on one seed, with four voters, and was not kept.

| Case | Today | If it never declines | If it takes a plea | Only if it is the slower, and accepts connections |
|---|---|---|---|---|
| The voters are 6 or 10 minutes fast. Two die in turn, with a write between | out | serves | serves | not run |
| The same, an hour fast | out | out | out | not run |
| 10 minutes fast, with no write between: the marked test | out | out | out | out |
| The voters are 10 minutes or an hour slow | serves | serves | serves | not run |
| The voters are right, and a spare peer is fast. One dies, and is back just after a second has | serves | not run | **out** | serves |
| The voters are right, and two peers that are an hour fast join a cohort with empty seats | not run | **out** | not run | not run |

So a place or a seat is not enough. A peer whose clock is far behind helps only as the coordinator, which dates blocks by the others' clocks, and why that sometimes fails was not traced. One that is far ahead cannot help.
An empty seat must not go to such a peer: a founder with a wrong clock looks just like a sound one with wrong newcomers.

**To try.** Trace the slow coordinator's failure, and then take the last column's rule, which did no harm. It needs its model and the searching liar. `health` should show the difference in clocks.
