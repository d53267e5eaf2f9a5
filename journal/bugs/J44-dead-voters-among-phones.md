# J44: an arc among phones keeps dead voters past the minute

**Open.** Among mostly phones, dead voters can keep their seats for over a minute after a storm that takes all standbys.

**In full.** If a storm takes all of an arc's standbys and six of its voters, where three quarters of the peers are behind NAT on slow uplinks, dead voters can keep their seats for longer than the promised minute. The arc bears no further absence meanwhile. Nothing is lost.

**Concerns** volunteers.

**Found by** [the trials of seating first](../seat-first.md), where one such arc was final after 63 s.

**Showed.** One arc of 100 MB, among 36 simulated peers with uplinks of 3 Mbit/s, loses 13 of its 26 holders. Each row has eight of seeds 2 to 25.

| Peers behind NAT | The voters were final after |
|---|---|
| 20 | 35 to 37 s, and once 55 |
| 24 | 35 or 36 s |
| 28 | 35 to 37 s on five seeds, 75 s on seed 22, and 85 s on seed 10. Seed 7 still had two dead voters at 100 s |

**Cause,** on seed 10. One voter that accepts connections is left, and only 13 voters live, so all must report the same.
The first change, at 35 s, fills one seat of six. While copies run, the voters behind NAT keep changing their view of who is due a seat, and each such change begins their 15 s of calm again.
The bound on that wait runs for 47 s from the first change, so the second comes at 85 s. Why their view changes was not traced. The likeliest cause is that copies fill the uplinks that their questions cross.

**What failed.** An arc that has lost four voters waited only 15 s from its last change. Seed 10 then made its second change at 54 s, with too few takers, and still had two dead voters at 100 s. Seeds 7 and 22 were as before.

**Since seat first went,** every such seat waits for a copy, as in [E32](E32-a-seat-without-a-vote.md). With 13 standbys, the same loss among 34 phones of 44 was final in a minute on all of the test's 11 seeds.

**Test.** `TestAnArcAmongMostlyPhonesReplacesItsLostVotersInAMinute`, marked.
