# CR20: disks that go back again after a recovery can start its generation twice

**Open.** If a recovered arc's disks all go back to before that recovery, and a steward who does not know that it was published runs `recover` again, the same generation starts anew. Its lost writes' versions are given out again, so a stale `--if-version` can pass.

**Concerns** saved data.

**Found by** a tester of the core, on real processes. b906154d has it too.

**Showed.** Disks went back, the arc was recovered, and apps wrote. The disks went back to the same snapshots. A steward who had not seen the last signature ran step 2 of `recover`, and another ran `publish`.
The first recovery's cohort served again from its first height, and a write under a stale version passed. Running the first order again does the same.
If the peers restart before `publish`, b906154d waited (2 of 2), and now the lost generation serves (3 of 3). By reading, [FO1](FO1-a-restart-during-a-recovery-kept-the-wait.md)'s fix opened that way in.

**Cause.** A survivor ends its doubt of its disk if the stewards have told it to settle since it started, as proof that the new cohort is fresh ([FJ1](FJ1-revival-erases-doubt.md)). That proves too little, twice over:

1. `settledIn` names the lost cohort and not the draft, so it holds for any cohort of the next generation.
2. A draft follows from the tip and the survivors alone. In the simulator, the second draft from the same snapshots is the very same cohort, with the same `leap`.

**Test.** `TestAnotherDraftDoesNotStartAGenerationAgain`, marked. It passes with the second draft left out, since the arc then refuses.

**No fix was tried.** It was found in the round's last hour, and a fix changes who may vote, so it needs `models/lapse.pml` and `models/recovery.pml` first. It must mend both causes.

| To try | Mind |
|---|---|
| End the doubt only for a cohort that the survivor has stored as a nominee since it started | Alone this fails, by the second cause. [FO1](FO1-a-restart-during-a-recovery-kept-the-wait.md)'s fix clears `isOld` on any cue to settle, and must be tied to the draft too |
| Put a number that the steward draws into each draft's cohort | `lossless` makes an earlier draft again on purpose, and `LeavesOut` works the leap out from the record |
| Let the stewards recover an arc that is behind its anchor ([CR19](CR19-disks-go-back-behind-the-anchor.md)) | Without that, the arc that refuses here stays out |
