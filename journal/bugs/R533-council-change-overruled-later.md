# R533: a change of council that succeeded was overruled by one that overlapped it

**Fixed.** Two stewards who each sign alone drafted changes of council. Both commands succeeded, and the first one's newcomer had no seat.

**Cause.** Both had one number, so their digests decided.

**Fix.** [Both changes hold](../merging-councils.md), with the higher threshold. One that missed a steward's removal seats nobody, on purpose, and the stewards' commands say so until it is settled.

**Tests.** `TestAChangeOfCouncilThatSucceededIsNotOverruledByOneThatMissedIt`, `TestTwoChangesOfCouncilThatMissedEachOtherBothHold`, `TestAChangeOfCouncilThatAnotherOverrulesFails`,
`TestCouncilsMergeAlikeInAnyOrderAndGrouping`, `TestAStewardWhoIsPutOutGainsNothingByChangesThatMissedIt`.
