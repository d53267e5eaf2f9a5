# R910: a steward could draft a checkpoint from bridges

**Fixed.** A directory whose owner has no use for bridges now keeps no cohort that rests on one. So a receipt waits until the lineage has come.

**Concerns** stewards.

**Cause.** Every redirect has bridges, whoever asked. A steward's directory hid such a cohort from `At` but gave it by its hash, as a peer's must, and the courier checks receipts by that.
If an arc handed over during a survey, its receipt could outrun the lineage, and one liar could arrange as much.

By reading: the survey would then crash in `halvesOnPath`, which takes every link for a handoff. Had it not, `Lasting` could have named a cohort that lineages skip, from which no holder can prove its arc.

**Test.** `TestAnOwnerThatTakesNoBridgesIsAnsweredOnlyWithALineage`.
