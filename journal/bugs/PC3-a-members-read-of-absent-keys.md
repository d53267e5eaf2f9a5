# PC3: a member could not read absent keys while the app deleted others

**Found by** a tester who checked a record against every promise.

**Showed.** A get of three absent keys in three arcs always timed out, beside 60 unrelated deletes a second.

**Cause.** Any delete moves an arc's mark, so absent keys seemed to keep changing. A member's read may not turn to locks.

**Fix.** Once a mark has moved, that arc's next look is a transaction that checks `AbsentSince`. It lies in one arc, and so locks nothing.

**Test.** `TestAMemberReadsAbsentKeysWhileTheAppDeletesOthers`.

**Cost.** Such a look takes a block. The read still needs a moment in which at most one of its arcs has over 32 deletes between two looks.
