# CA2: a long message excused a dead coordinator

**Fixed.** If a busy arc's coordinator lost power as it began a proposal of 16 KiB or more, its voters took 3.3 s to replace it, not 0.5. The hottest arc then left half of those seconds' writes unanswered.

**Concerns** apps.

**Cause.** A coordinator warns of a long message, and voters did not time its silence until they next heard from it. In that arc two proposals in three are so long.

**Fix.** The warning gives the size, and lasts for as long as the slowest line would take to send that to every voter.

**Test.** `TestACoordinatorThatDiesAsItBeginsALongMessageIsSoonComplainedOf`.
