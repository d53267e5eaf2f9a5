# R530: a sleeper that retired keys have halted did not find the anchor's cohort

**Found by** tracing why `TestRetiredKeysCannotHaltASleeperForGood` and `TestAHaltedSleeperAsksAgainWhenAnswersAreLost` fail with `RINGCOHORT_TEST_SHIFT=1`.

**Shows.** The sleeper had the checkpoint, and was still halted an hour later. It never asked the true cohort about its last block, so this is neither [R100](R100-retired-keys-halt-a-sleeper.md) nor [R301](R301-older-than-the-past.md).
It loses nothing. A restart ends it, and by reading so does the arc's next change of cohort.

**Cause.** The anchor's cohort is learnt while the made-up one, of a higher epoch, is the directory's newest. `Directory.Forget` then drops that one, and keeps the anchor without making it the newest.
Learning a known cohort changes nothing, so `At` finds none.

**Test.** `TestAnAnchorIsFoundOnceWhatOutrankedItIsForgotten`.

**Fix.** `Forget` adds the anchors that it keeps again. All three tests then pass, with shifts 0 to 2.

**Cost.** None.
