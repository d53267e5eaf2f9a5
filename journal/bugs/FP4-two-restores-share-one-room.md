# FP4: of two restores at once in a full arc, the later can remove the accounts for good

Among full holders, if two runs of `import --replace` overlap in an app with members, the first to finish deletes the keys that held the other's room. The other then removes the accounts, and cannot write them back until there is room. Run one import at a time.

**Concerns** saved data.

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers, with no quota and no fault. That was with lists, which are fixed. A developer found the accounts' case by reading, and showed it with refusals put in at the client.

**Showed.** One restore was started twice within a second, in 2 rings of 4. Both runs ended partly done, and one of two lists had no items.

**Cause.** Both count the same keys as their room, and nothing keeps either from the other's.

**Fix.** An import [reserves its room in the voters](../holding-room.md), and the reservation names its run. A later run takes it over, and every write of the earlier one then fails its check. Version 0.5 had four partial fixes for padding, which have gone with it.

**Test.** `TestRestoresAmongFullHolders` has two runs overlap, with lists and with accounts, among real full holders.

**Cost.** Of two runs that overlap, the earlier ends with an error. Two that begin together can both stop.
