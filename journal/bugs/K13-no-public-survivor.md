# K13: an arc whose public members were all gone could not be brought back

**Showed.** Three voters of four only dialled out, and the fourth died. Restarted with addresses, the three neither served nor answered `recover`.

**Cause.** The canvass and the revived cohort both went by `Member.Public` in the old cohort's record, which only a handoff changes.

**Fix.** The canvass asks any member that has answered at an address. A statement says if its signer accepts connections now, and the new cohort
seats it so. If only a standby does, it gets a vote. With a super-majority alive, that recovery keeps every write.

Letting any voter coordinate would need no stewards, but it changes whose term each is, and so the rules of agreement. That was not tried.

**Tests.** `TestAnArcWhoseOnlyPublicVoterDiedCanBeBroughtBack` on real peers, and `TestARevivedCohortGetsAVoterThatCanCoordinate`.

**Cost.** A statement has one more field, sent only in this case, which earlier releases cannot read.
