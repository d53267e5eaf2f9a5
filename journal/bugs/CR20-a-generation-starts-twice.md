# CR20: disks that go back again after a recovery can start its generation twice

**Fixed.** If a recovered arc's disks all went back to before that recovery, and a steward who did not know that it was published ran `recover` again, the same generation started anew. Its lost writes' versions were given out again, so a stale `--if-version` could pass.

**Concerns** saved data.

**Found by** a tester of the core, on real processes. b906154d has it too.

**Showed.** Disks went back, the arc was recovered, and apps wrote. The disks went back to the same snapshots. A steward who had not seen the last signature ran step 2 of `recover`, and another ran `publish`.
The first recovery's cohort served again from its first height, and a write under a stale version passed. Running the first order again does the same.
If the peers restart before `publish`, b906154d waited (2 of 2), and later the lost generation served (3 of 3). By reading, [FO1](FO1-a-restart-during-a-recovery-kept-the-wait.md)'s fix opened that way in.

**Cause.** A survivor ended its doubt of its disk if the stewards had told it to settle since it started, as proof that the new cohort is fresh ([FJ1](FJ1-revival-erases-doubt.md)). That proved too little, twice over:

1. It noted the lost cohort and not the draft, so that held for any cohort of the next generation.
2. A draft followed from the tip and the survivors alone. In the simulator, the second draft from the same snapshots was the very same cohort, with the same `leap`.

**Fix.** `models/drafts.pml` came first. It holds, and refutes each of these rules left out:

| Rule | Why |
|---|---|
| A doubt ends only for the very cohort that a steward has had the survivor store since it started | the first cause |
| After a restart, only such a cohort ends its knowledge that its disk is old. Going back again erases that note | [FO1](FO1-a-restart-during-a-recovery-kept-the-wait.md)'s fix had ended it at any cue |
| A survivor draws its turn for cues afresh at each start that doubts its disk. A draft that may lose writes adds the doubters' turns to its cohort's starting size, modulo 2^20 | the second cause. The cohort, and so its leap, then differ |

The survivors draw the number, and not the steward, so that a draft which is made again is the same one, and no rival.
It goes in the size because a new field would change every cohort's hash, and `LeavesOut` works the leap out from the record. That size only guides copiers.

**Tests.** `TestAnotherDraftDoesNotStartAGenerationAgain` was marked, and now also restarts the survivors. `TestASecondRecoveryFromTheSameSnapshotsGivesOtherVersions` publishes the second draft.

**Cost.** If a survivor's machine reboots between two drafts with `--accept-loss`, the second is a rival of the first.

**Left.** Two drafts are alike by a chance of one in a million. If the first recovery is the one that stands, the arc stays out ([CR19](CR19-disks-go-back-behind-the-anchor.md)). Disks that go back with a reboot are [K3](K3-old-disks.md).
