# W3: `recover --accept-loss` could not use holders that had all the data

**Showed.** Restarted standbys, or a voter that had missed one empty proposal, gave no statement. The recovery failed, or started from an
older holder's data, or named a block that its only holder had since left behind.

**Cause.** `Replica.Final` named the block of the highest certificate, and gave nothing if the root was past it. A standby never saves that certificate.

**Fix.** A holder always has a statement, so a later one always replaces an earlier.

| It has | It states |
|---|---|
| its highest certificate's block | that, as before |
| a root past that, and the certificate that committed it | the root, with that certificate |
| a root and no certificate, after a crash or a copy | the root, as a blank holder. It never counts as a survivor, and is chosen only if no tip is proved |

A halted holder saves its highest certificate before it answers. The last steward to sign a draft that was passed round asks the new
voters again, and refuses unless a super-majority of them still states the draft's block.

**Tests.** `TestASurvivorThatMissedTheLastProposalCanBeRecovered`, `TestStandbysThatHaveRestartedCanBeRecovered`, `TestPlans`, and on real peers
`TestAnArcIsRecoveredFromItsStandbys` and `TestTheLastSignerRefusesARecoveryWhoseSurvivorsHaveLostItsBlock`.

**Cost.** Earlier releases refuse the new statements and drafts, so stewards upgrade first. A recovery that one of them drafted must be drafted again.
