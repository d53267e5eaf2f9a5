# KN15: a voter that nobody relieves passes its capacity (also J26)

**Open.** A voter stores more than its `--capacity` if no other peer can take its seat.

**In full.** A voter stores more than its `--capacity` if no other peer can take its seat. Its `status` warns.

**Concerns** volunteers.

**Showed.** A tester of old suspicions had one voter of four offer 30 MB, and it held 100 MB. Wiped and offering 1 MB, it copied all of that.

**Cause.** An arc is `full` only once more than f voters lack room, and a ring of one arc holds a copy to its disk but to no budget.

**Test.** `TestAVoterThatNobodyRelievesKeepsNearItsCapacity` is marked.

**Why it stays.** Where only 3f + 1 peers can hold an arc and one is small, three things cannot all hold: its capacity binds, the arc bears f faults, and one voter's word does not stop the arc's growth.
If the arc grows past that capacity and the capacity binds, at most 3f peers have the data, and those bear only f − 1. So the choice is only of which to give up:

| Given up | How | Result |
|---|---|---|
| The capacity | as now | a volunteer's disk holds more than was offered, and her `status` warns |
| A fault | the voter refuses such blocks | tried: it [stopped honest arcs](R400-small-voter-stops.md) |
| A fault | the voter says that it is leaving, and the cohort shrinks | tried: the marked test passes, and both cases of `TestAnArcWithASmallVoterThatNobodyRelievesBearsAnAbsence` fail, since 3 of 3 must then sign. Voters would also go one by one, so that `full` never came |
| Growth | one voter that nobody relieves makes the arc `full` | not built: one liar, or one mistyped capacity, would refuse every app's new keys |

Shrinking only while f stays the same is sound, but helps no cohort of 4, 7 or 19. It was not built.
