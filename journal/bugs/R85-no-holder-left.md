# R85: an arc with no holder left cannot be started again

**Open.** An arc with no holder left cannot be started again, so its keys can never be written, even from a backup.

**In full.** An arc with no holder left cannot be started again empty, so its keys can never be written, even from a backup.

**Concerns** stewards.

**Showed.** With all four voters of one arc gone, `recover` finds nobody to ask. Its keys can never be written again, not even from a backup.

**Cause.** A recovery begins from survivors' statements, and its cohort is made of survivors.

**Fix.** None. The data is gone by then, and the manual has always given this limit. A way out would be a new kind of recovery, and was designed but not built:

- A checkpoint names a first cohort of the next generation, made of a serving arc's voters, that begins empty.
- A peer may begin empty only once, or wiped members would later answer "absent" for saved keys. So each must first store a mark, on a cue that quotes its random turn, and spend it when it begins.
- It needs a flag of its own. A steward cannot tell a lost arc from one behind a cut, and its holders would erase their data on meeting the checkpoint. That is a new way to lose every key of an arc, which is worse than this bug.

It cannot be made small by folding it into `--accept-loss`. That flag keeps everything up to a block that some survivor proves, and here a wrong guess would erase the whole arc. To be no worse, returning holders would have to
keep their data against the stewards' own checkpoint, and a second recovery be able to choose them. That is a new state for holders and a new kind of survivor, beside the three parts above.

**Test.** `TestAnArcWithNoHolderLeftCanBeStartedAgain`, marked, and `TestAnArcWithNoHolderLeftIsNotErased`.
