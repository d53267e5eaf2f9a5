# R43: the last signature of a recovery threw away writes that were saved while the draft went round

**Showed.** One voter of four was halted with `--accept-loss`. Before the second steward signed, the other three came back and saved a write.
`sign` published the old block, and the write was gone. There was no cut.

**Cause.** The last signer asked only whether the survivors still had the draft's block.

**Fix.** If the draft accepts loss, she also reads the arc, and plans again from the statements that she gets now. She refuses if the arc serves,
has a later cohort, or would start from another block. `recover` then makes a draft that keeps the write.

A complete recovery that had not been published did the same, with the steward's next command. That now reads the arc first, and drops the checkpoint if the old generation answers.

**Tests.** `TestTheLastSignerRefusesARecoveryThatTheArcHasOvertaken` and `TestAnUnpublishedRecoveryDoesNotUndoWhatReturningVotersSaved`, on real peers.

**Cost.** That signature, or a late `publish`, takes one `--timeout` longer. Voters that came back are halted by the asking, so the arc is out until the new draft is signed.
If they have replaced the halted members meanwhile, no recovery is needed, but those who signed the draft sign no checkpoint for 14 days.

**Left.** A late `publish` misses an arc that came back and went out again, and nothing can see voters that return in the seconds after the look. Both are part of [R40](R40-replaced-while-running.md).
