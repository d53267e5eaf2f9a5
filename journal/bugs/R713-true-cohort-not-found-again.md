# R713: after a checkpoint, a lured client never found the true cohort, and a lured holder still believed the false one

**Fixed.** Both were left by the fix for [R700](R700-made-up-cohort-outlives-a-checkpoint.md).

| Case | Cause | Fix |
|---|---|---|
| A client knew the true cohort before it was shown the made-up one. After the checkpoint the arc's keys were `unavailable` to it, until the next handoff | A lineage of a known cohort changed nothing, so the made-up one stayed its arc's newest | A known cohort takes that place back when it is next shown |
| A peer that had joined the made-up cohort believed it again after a restart or a handoff. It would take that cohort's votes in its other arcs, and its word for further cohorts | A holder adds its own cohort unchecked, and such a cohort was exempt | It is exempt only if its path does not show that it skips the anchor |

[R714](R714-lured-peer-keeps-its-seat.md) has since ended that exemption, and gets such a peer out.

**Tests.** `TestALuredClientFindsTheTrueCohortAfterACheckpoint`, `TestATrueCohortThatWasKnownBeforeAMadeUpOneIsFoundAgain` and `TestACheckpointEndsAHoldersTrustInItsOwnMadeUpCohort`.
