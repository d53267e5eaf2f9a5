# TX3: under a deadline, `Usage` named sound arcs as missing

**Found by** a tester of transactions.

**Showed.** With one arc of eight out, six were named, and their bytes left out.

**Cause.** The rest of a stretch was asked only once its first arc had answered, or had used up the deadline.

**Fix.** A lookup shows which stretches are left, and they are asked at once. If it stalls, three more positions are tried beside it. A stretch is named whole only if all four have no live holder.

**Test.** `TestUsageUnderADeadlineMissesOnlyTheSilentArc`.

**Cost.** One more lookup for each arc. The time was not measured.
