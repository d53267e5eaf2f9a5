# FP1: an interrupted restore gave its room away

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers. No release had padding.

**Showed.** Among full holders, Ctrl-C left 100 of a list's 2,500 items, or none of 30 accounts. Every rerun ended `full`.

**Cause.** The import deleted its padding on any error, though that stood for what it had removed. Another app took the room.

**Fix.** An import that fails once it is under way keeps its padding, and says so. The next one trades it.

**Test.** `TestAStoppedImportResumesAndLeavesNoPadding` failed before, among full holders.

**Cost.** The padding takes quota, and exports carry it, until an import of its file finishes.
