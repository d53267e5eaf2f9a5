# J61: large answers that nobody waits for are still sent

**Fixed.** After a burst of gets of a large value, voters sent more copies of it to calls that had ended seconds ago. That wasted their uplinks.

**Concerns** volunteers.

**Found by** running `TestAnswersThatNobodyWaitsForAreTakenBack` on other seeds. Two of six failed, and later its own did.

**Cause.** A slow get is also sent as a transaction. When its call ended, the client pursued that for 5 s more, as it does any read that may hold keys. So it asked every voter again for a 1 MB receipt, and only then said that none was wanted.
We had thought that the voters ignored that word. A trace of one receipt showed that it had not yet been said.

**Fix.** A read of one place holds no keys, so it stops with its call. All 17 seeds pass. A read of several places is still pursued, since their arc may have split.

**Test.** `TestUnwantedAnswersAreTakenBackOnEverySeed`.
