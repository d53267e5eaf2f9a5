# FS3: if an arc split while its answer was late, a write to its upper half failed

**Found by** a tester of [FP3](FP3-a-late-answer-fails-the-next-write.md)'s fix, on real processes. No release had it.

**Showed.** The arc split while gateways were paused with an answer on its way. 20 s after they woke, a write under an app's own id got 504 in the upper half, 5 times of 12, and never in the lower.

**Cause.** `refreshClock` asked only at the old arc's first position.

**Fix.** It goes on from the end of the arc that answered, until it has covered the old one, within the same 20 s. A part that is out keeps the later ones from being asked, which leaves [FS1](FS1-an-outage-after-a-late-answer.md).

**Test.** `TestANamedWriteIsServedInEachPartOfAnArcThatSplitWhileItsAnswerWasLate` failed before.

**Cost.** One unsigned entry for each part.
