# FR2: a stopped restore's rerun wanted more room than its first run kept

**Found by** a tester of the fix for [FP1](FP1-an-interrupted-restore-gave-its-room-away.md), on real peers, 2 times of 2.

**Showed.** An app had over half of its arc, and so could not use the reserve. Ctrl-C left 3,000 of the list's 5,000 items, and about 1,170 of the 1,700 keys that the file lacks were gone. In small apps the rerun finished.

**Cause.** Each step's trade counts the key's overhead anew, so the list grows by less than was given up. The rerun asked for the whole list's room again, and credited the written part only with its true size.

**Fix.** A list that an import of the same file has left unfinished needs only the room of its remaining steps, and is never turned into padding. One function, `endsWithStep`, recognises such a list for both the count and the writing.

**Test.** `TestARestoreThatStopsLateInANewListResumes` failed before.

**Cost.** None is known. Accounts still have the fault: [FT1](FT1-a-restore-stopped-among-the-accounts.md).
