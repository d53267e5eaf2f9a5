# R471: a `leave` recalled every peer that had shed the arc

**How it showed.** A tester of the seats saw one `leave` bring back three such peers, where [R340](R340-one-loss-recalls-all.md) allows one and a kill brought back one.
That script was not found, and not run again. A simulated cohort of four does the same if its standby answers 3 s late, or not at all, so this is likely the tester's case, but that is not proved.

**Cause.** Voters invited all of them as soon as a seat had no ready taker. A dead voter's grace gives the standbys, and the one peer that is called back, time to get ready. A retirement has no grace.

**Fix.** The others are invited only once the seat has had no taker for 5 s, which is when an arc already turns to more strangers. The first is still invited at once.

**Test.** `TestARetirementRecallsMorePeersOnlyIfItsSeatStaysWithoutATaker`.

**Cost.** If no standby is ready and the first that is called back is slow, the others begin their copies 5 s later. They all still come back then, on purpose, since the first may be a liar.

**Limits.** Peers that still keep spares come back too, which is [R473](R473-a-leave-recalls-spares.md).
