# K19: the purge missed values that a copy staged

**How it showed.** 551 of 1,500 deleted values were still in the tables after two purges.

**Cause.** The purge compacted `c` to `e`, and copies stage under `sd`.

**Fix.** It compacts from `c` to the end, in the same slices. A stage is cleared as a range, which already makes a purge due.

**Test.** `TestAPurgeErasesWhatACopyOnceStaged`.

**Cost.** A purge also rewrites the peer's few own records.

**What failed.** Nothing else was tried.
