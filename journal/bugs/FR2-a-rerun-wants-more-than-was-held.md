# FR2: a stopped restore's rerun wants more room than its first run kept

**Open.** Among full holders, if `import --replace` is stopped while it writes a long list that the app lacked, each rerun can end `full` though its padding stays. Old keys are then deleted and the list is half written, until there is more room.

**Concerns** saved data.

**Found by** a tester of the fix for [FP1](FP1-an-interrupted-restore-gave-its-room-away.md), on real peers, 2 times of 2.

**Shows.** An app had over half of its arc, and so could not use the reserve. Ctrl-C left 3,000 of the list's 5,000 items, and about 1,170 of the 1,700 keys that the file lacks were gone. In small apps the rerun finished.

**Cause,** by reading. Each step's trade counts the key's overhead anew, so the list grows by less than was given up. The rerun asks for the whole list's room again, and credits the written part only with its true size.

**To try.** For an unfinished list, need only its remaining steps, and do not melt it. It was not tried.

**Test.** `TestARestoreThatStopsLateInANewListResumes` is marked. Its first case, with no stop, finishes.
