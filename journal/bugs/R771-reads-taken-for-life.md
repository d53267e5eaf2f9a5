# R771: an arc that only signed reads passed for one that commits

**Fixed.** Only a block shows life, so a read probes its arcs before it locks. Review found this in a draft of [reads without locks](../reads-without-locks.md), where any read across arcs let the next transfer skip its probe, and lock keys.

**Test.** `TestAnArcThatAnswersOnlyReadsStaysTroubled`.
