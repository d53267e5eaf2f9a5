# R390: real peers refused long answers that had an arc's first milestones

**Found** by a tester of [R32's fix](R32-backups-of-an-earlier-epoch.md#after-2000-terms).

**Showed.** After 2,090 terms, three of four voters were wiped, one at a time. None got the older past, and an honest sleeper stayed out of the arc for good. No write was lost.

**Cause.** The decoder refuses an array of over 1,024 elements that average under 16 bytes. A milestone takes 16 bytes from height 256, and fewer below that, so such an answer was dropped unseen each time, unless heights over 65,535 made up for them.
A newcomer's first question met the same end in an arc of about 500 to 2,000 terms. The simulator passes messages on without decoding them unless a test asks, so every test passed.

**Fix.** In an `AncestryAnswer` the least is 4 bytes, which is the shortest milestone. One takes 24 in memory, so the guard still holds. No encoding changes.

**Test.** `TestANewcomerGetsThePastThroughTheDecoder`. On real peers, with three and with four wipes, the honest sleeper now rejoins, and a holder of lost writes reports two histories.

**Cost.** None.
