# FL2: a standby of version 0.4 keeps an arc out after its voters reboot

**Open.** If most of an arc's voters reboot after its rules have risen to 7, and one of its standbys still runs version 0.4, the arc refuses everything though every peer runs. It serves again once that standby is upgraded, and the voters' `status` names it. Nothing is lost.

**Concerns** stewards.

**Found by** a tester of peers, on real processes.

**Showed.** Four voters were upgraded one at a time, and their standby was not. After they rebooted, the arc was out for the 75 s that it was watched, in 3 runs of 3. It served within 2 s of the standby's upgrade.

**Cause.** The rules rise once the voters have them. The old standby gives its copy up, but stays a member. Voters that doubt their disks [wait for every member](../waiting-after-a-power-cut.md) to show its highest certificate, or to say that it has no copy (`Roll.Open`).
With no replica the standby answers no probe, and version 0.4 says only that it has not halted.

**To try.** Either changes who is seated or who must vouch, so it needs its model and the searching liar first. Neither was built.

| Fix | What to check |
|---|---|
| Leave standbys that lack the new rules out of the cohort that raises them | The old rules compute that cohort, so it may take a second handoff, with a gap before it |
| Take "not halted" as the whole word of a member whose signed contact names older rules than the cohort's | A peer that was put back on 0.4 keeps its copy, and may have the last of a saved write. `models/lapse.pml` has no such member |

The first is the safer, since it leaves the wait as it is.

**Test.** `TestAnArcServesAfterItsVotersRebootBesideAStandbyThatLacksItsRules`, marked. Its standby is this release's, and sends only what one of 0.4 would. `TestAnArcServesAfterItsVotersRebootBesideAnUpgradedStandby` is its control.
