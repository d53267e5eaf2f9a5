# FR1: another import deletes the padding that a stopped restore needs

**Open.** A restore that stops among full holders keeps its room as padding. An import of any other file, even with no flag, deletes that without a word. If other apps take the room, the restore then ends `full` with keys removed, until there is room again. Finish a restore before you import anything else.

**Concerns** saved data.

**Found by** a tester of the fixes for [FP1](FP1-an-interrupted-restore-gave-its-room-away.md) and FP2, which caused it, on real peers, 2 times of 2.

**Shows.** A stopped restore left 100 of a list's 2,000 items, and 9 pads. An import of one unrelated key wrote nothing and deleted all 9. Each rerun then ended `full`. With no import in between, it finished.

**Cause.** `Import.try` deletes all padding that its last scan finds, whichever file it was held for.

**To try.** Put a digest of the file in the padding's name, and let only `--replace` delete another file's. It was not tried.

**Test.** `TestAStoppedRestoreResumesAfterAnImportOfAnotherFile` is marked. Its first case, with no import in between, finishes.
