# KN12: two stewards put each other out, and none was left (also J22)

**Found by** a tester of old suspicions, on real processes.

**Shows.** In a council of 1 of 2, each put the other out during a cut. Once it healed, no peer took either's checkpoint.

**Cause.** Half of the council could sign, and revocations always merge.

**Fix.** Half of the council or less puts a steward out only while the ring's first arc commits for them. That is true of one side of a cut at most. No flag lifts it.

**Test.** `TestTwoStewardsCannotPutEachOtherOut`.

**Cost.** If that arc is out, it must be recovered first.

**Failed.** Needing a majority's signatures would leave a council of two unable to replace a steward who has gone. Keeping one of the two seated would undo a revocation.

**Left.** Two that are published in the same instant, at far ends of a large ring, could still both be taken, until [FG1](FG1-removals-race-a-cut.md) was fixed. So can two whose stewards have each recovered the first arc with `--accept-loss`, which is [R531](R531-loser-serves-until-denied.md).
