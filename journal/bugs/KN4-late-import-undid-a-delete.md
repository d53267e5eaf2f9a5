# KN4: a killed import brought back a deleted key

**Found by** a tester of old suspicions, on real peers. [R492](R492-late-writes-of-an-import.md) had called it a limit.

**Showed.** An import was killed with a write on its way. Its rerun succeeded, the app deleted the key, and then the first write made it again.

**Cause.** After the app's deletions of other keys had spoilt three marks, the import checked only that the key was absent.

**Fix.** That fallback is gone. An import makes a key only under its mark.

**Test.** `TestAnImportMakesNoKeyWithoutAMark`.

**Cost.** Beside an app that deletes over 32 keys of an arc in each round trip, ten times running, the import stops, and says to stop the app.
