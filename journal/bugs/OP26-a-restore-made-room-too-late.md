# OP26: a restore wrote members' records before it had made room

**Found by** a tester of the operators' tools, on real processes.

**Showed.** An app's values had grown past a lowered quota. `import --replace` took the accounts away, and then stopped with `full` on every run.

**Cause.** Members' records are written before other keys, and the room was in keys that the file also has.

**Fix.** If the file does not fit beside all that an app with members has, the keys that are larger than the file's are deleted first too. What stays is then no larger than the file.

**Test.** `TestARestoreMakesRoomBeforeItWritesMembersRecords` failed before.

**Cost.** Such keys are absent for a while, and not replaced in one step.
