# R1190: a nearly full ring keeps its dead voters

**Open.** In a nearly full ring, a dead voter keeps its seat until peers or capacity are added.

**In full.** A dead voter keeps its seat while no other peer offers to store its arc, even if the arc would fit in 90% of some peer's budget. The arc serves on, but can spare one voter fewer, until peers or capacity are added.

**Concerns** stewards.

**How it showed.** `refill-harsh-26` with eight arcs of 100 MB, and a tenth of the peers lost. Of the 72 that are left, 12 are metered and offer nothing. Seed 1:

| Each peer's capacity | Arcs that the other 60 hold | Seats left with dead voters, of 152 |
|---|---|---|
| 290 MB | 48 hold two, and 12 the three that the founding gave them. None stands by | 16 |
| 350 MB | the same seats | 16 |
| 400 MB | 9 hold two, and 51 three | none, after 40 s |

**Cause.** At 290 MB no peer that offers anything has room: a third arc is more than its capacity. At 350 MB it would take 86%, and a peer offers only the whole arcs that fit in 80%.
Voters plead for up to 90%, but only within a peer's offer.

**Why it stays.** Pleading beyond an offer would help only between those two shares. The peer would have to widen its offer on the voters' word, and would be short of room as soon as its arcs grew by a twentieth.
That changes who may be seated, so it needs the model and the searching liar. It was not built.

**What changed.** Nothing said what was wrong: `status` was silent, and `health` counts an arc with two of 19 voters down as healthy. Now each voter's `status` warns once a seat has had no candidate for a minute, and `health` counts the arcs that serve with voters down. Both say what to do.

**Tests.** `TestADeadVoterGivesWayToAPeerThatItsArcsJustFit` is marked: two arcs would take 85% of the only spare peer's budget, and one keeps its dead voter. At 65% neither does.
The warnings have `TestVotersWarnOfASeatThatNoPeerHasRoomFor`, `TestHealthFollowsARingDown`.
