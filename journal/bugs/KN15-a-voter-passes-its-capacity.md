# KN15: a voter that nobody relieves passes its capacity (also J26)

**Open.** A voter stores more than its `--capacity` if no other peer can take its seat. Its `status` warns.

**Concerns** volunteers.

**Showed.** A tester of old suspicions had one voter of four offer 30 MB, and it held 100 MB. Wiped and offering 1 MB, it copied all of that.

**Cause.** An arc is `full` only once more than f voters lack room, and a ring of one arc holds a copy to its disk but to no budget.

**Test.** `TestAVoterThatNobodyRelievesKeepsNearItsCapacity` is marked.

**What failed.** A voter that refused such blocks [stopped honest arcs](R400-small-voter-stops.md). Handing over to a smaller cohort has not been tried.
