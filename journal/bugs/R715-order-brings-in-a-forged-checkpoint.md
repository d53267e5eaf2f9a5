# R715: a recovery's order could plant a forged checkpoint, or make a steward forget a recovery

**Fixed.** Both came with the fix for [R516](R516-overtaken-recovery-or-ended-key.md), and were never released. They took a steward who holds a recovery that missed a change of council.

- To set that recovery aside, she took the order's whole chain as her own. A chain needs only some former council's signatures, so one key from before a raised threshold could give her any revocations or anchors.
  She would then have signed them again, unseen, since a draft shows only its difference from that chain. The chain must now amount to her own checkpoints, without the recovery.
- She set aside a recovery that she had not signed, and so could not name as a rival. An author who left out one that serves could get her signature for a second. She now refuses, and is told how to start afresh if it never began.

**Tests.** `TestAnOrderBringsInNoCheckpointOfAFormerCouncil` and `TestAStewardSetsAsideOnlyARecoveryThatSheSigned`.
