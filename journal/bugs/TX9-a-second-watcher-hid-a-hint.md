# TX9: a group's second watcher made the first miss a hint

**Found by** a tester of transactions.

**Showed.** The first waited up to 22 s for a write.

**Cause.** The watch kept the height that its last reader had reached, so the hint looked old.

**Fix.** It keeps the lowest.

**Test.** `TestAGroupsSecondWatcherCostsTheFirstNoHint`.

**Cost.** None was measured.
