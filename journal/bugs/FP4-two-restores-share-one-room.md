# FP4: of two restores at once in a full arc, the later can remove the accounts for good

**Open.** Among full holders, if two runs of `import --replace` overlap in an app with members, the first to finish deletes the keys that held the other's room. The other then removes the accounts, and cannot write them back until there is room. Run one import at a time.

**Concerns** saved data.

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers, with no quota and no fault. That was with lists, which are fixed. A developer found the accounts' case by reading, and showed it with refusals put in at the client.

**Showed.** One restore was started twice within a second, in 2 rings of 4. Both runs ended partly done, and one of two lists had no items.

**Cause.** Both count the same keys as their room, and nothing keeps either from the other's.

| What went wrong | Fix |
|---|---|
| Each turned a part of the keys into its own padding, and both ended short | An import that holders stop after it has held its room begins again, after a random pause, and then trades the other's padding. It makes up to 5 tries |
| Among keys of one size, each deleted as spare those that the other had kept | Ties go by name |
| One deleted its spare keys, counting on some that the other had traded | Keys that changed between its two scans do not count for that |
| One turned into padding a long list that the other had just restored | It passes over a list whose items are all newer than its scan |

**Tests.** `TestOfTwoRestoresAmongFullHoldersOneFinishesOrNothingIsRemoved`, `TestARestoreThatAnotherOvertakesLosesNoRoom` and `TestARestoreGivesUpNoRoomForAKeyThatHasGone` each failed without its part of the fix.

**Cost.** An import that has lost its room for good reads the app again, and waits up to 3 s each time, before it ends `full`. Of two that overlap, one may still end `full` while the other finishes.

**What remains.** A key that matches the file is never removed, but accounts always are, and that is no trade. `TestARestoreThatAnotherOvertakesKeepsTheAccounts` is marked.

**To try.** Turn the room of each removed account into padding in the same transaction, and let an import that finishes delete only padding that it has seen from the start. A lock would not do by itself: a full arc refuses its key, and a stopped import's must be taken over.
