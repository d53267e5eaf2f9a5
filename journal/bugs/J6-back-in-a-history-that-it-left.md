# J6: a peer could vote again in a history that it had left, without counting as wiped

**Fixed.** A reviewer of R820's fix suspected it. It was shown on one node, and not on real processes.

**Cause.** The note of the last epoch held was overwritten by the other history's lower one. And a copy that replaced a sound holding was never blank.

**Fix.** The note never goes down, and a copy of any cohort that is not later than the note is blank.

**Test.** `TestAPeerThatReturnsToAHistoryInWhichItVotedIsBlank`.

**Cost.** A peer that was lured into a made-up cohort of a high epoch starts each later copy of that arc blank.
