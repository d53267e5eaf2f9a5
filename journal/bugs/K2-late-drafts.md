# K2: a draft that was signed late, or on a fast clock, stranded its arc

**Showed.** A draft signed 2,200 epochs after it was made, or drafted on a clock 7 hours ahead, named a cohort that holders had dropped from their paths. `sign` exited 0.

**Cause.** Nothing enforced the limit on a draft's age, and the drafter's own clock decided that a cohort was the last of its stretch.

**Fix.** That time now comes from the commit that the cohort signs during the survey. `judge` refuses a draft with new anchors after ten days. The last signer asks each arc for a path from its new anchor.
A checkpoint that was completed and never confirmed is marked in `known.json`. After ten days the steward reads the ring before she sends anything, and drops it if the ring lacks it. `checkpoint --reanchor` is the way out (K1).

**Tests.** `TestADraftThatIsSignedLateLeavesItsArcProvable`, `TestADraftFromAFastClockLeavesItsArcProvable`, `TestTheLastSignerRefusesAnAnchorThatHoldersHaveSkipped`, `TestACheckpointThatNeverReachedTheRingIsDroppedOnceItIsTooOld`.

**Cost and limits.** Stewards have ten days to sign a routine checkpoint. A card that was issued offline in those days still carries the unconfirmed checkpoint, whenever it is used.
