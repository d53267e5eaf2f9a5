# R516: some overtaken checkpoints kept a steward from signing

**Fixed.** Bo's checkpoint ended an admission key or recovered an arc, and the ring refused it because a raised threshold came first. He then refused Ada's draft that repeated it,
so a council that needed him completed nothing. It was the rest of [R514](R514-revocation-overtaken-by-a-raised-threshold.md).

**Cause.** He judged a draft against all that he had, and not against what it follows.

**Fix.** He judges it against what it follows. It must still repeat his revocations, and keep the cards in his register.
Given an order or a draft for an arc whose recovery was overtaken, he sets his own aside. Part of the ring may have it, so it stays a rival: the new survivors must show that it never began.

**Cost.** Lists merge to the cards that both keep. So a card that only Ada's list has stays void wherever his checkpoint was taken, until its holder is admitted again.

**Tests.** `TestAnOvertakenEndOfAKeyCanBeRepeatedWithAnotherList`, `TestARecoveryThatARaisedThresholdOvertookCanBeMadeAgain`.
