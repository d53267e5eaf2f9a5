# FM1: a restore never ended in an arc that the app's own junk had filled

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers. No release had this.

**Showed.** `import --replace` took the accounts away, left the junk, and ended `full` on every run.

**Cause.** It deleted last, since the quota had room, and took full holders for something that passes.

**Fix.** At first the import began again and deleted first, which lost keys if it was other apps that had filled the holders. Now it [trades](../holding-room.md) the junk for the file's keys, which a full arc serves.

**Tests.** `TestAnImportThatMayNotFinishDropsNothing` has the case, which failed before. `TestARestoreAmongFullHoldersFinishesOrRemovesNothing` has junk of other shapes.

**Cost.** Junk in one full arc, or junk that is unreadable, buys no room in another. The import then removes nothing, and says to delete keys first. Nothing that a client can read tells whether that would free the holders.
