# FR1: another import deleted the padding that a stopped restore needed

**Found by** a tester of the fixes for [FP1](FP1-an-interrupted-restore-gave-its-room-away.md) and FP2, which caused it, on real peers, 2 times of 2.

**Showed.** A stopped restore left 100 of a list's 2,000 items, and 9 pads. An import of one unrelated key wrote nothing and deleted all 9. Each rerun then ended `full`. With no import in between, it finished.

**Cause.** `Import.try` deleted all padding that its last scan found, whichever file it was held for.

**Fix.** Padding, and the note of a restore that only just fits, are named by the file's checksum. Only `--replace` trades or deletes another file's. A plain import of the same file deletes them only if it leaves no key that differs.

**Tests.** `TestAStoppedRestoreResumesAfterAnImportOfAnotherFile` and `TestOnlyAFinishedImportOfItsFileOrAReplaceDeletesPadding` failed before.

**Cost.** The padding of an import that is given up takes quota until it is deleted, by hand or by `--replace`. Other imports list it among the keys that their file lacks, and `--overwrite` counts it as staying.
