# J61: large answers that nobody waits for are still sent

**Open.** After a burst of gets of a large value, voters can send a few more copies of it to calls that ended seconds ago. That wastes their uplinks.

**Concerns** volunteers.

**Found by** running `TestAnswersThatNobodyWaitsForAreTakenBack` on other seeds. Two of six failed.

**Cause.** Traced only in part. A slow get had been sent again as a transaction, and a voter sent its 1 MB receipt after the client had said that it was unwanted. No fix was tried.

**Test.** `TestUnwantedAnswersAreTakenBackOnEverySeed`, marked.
