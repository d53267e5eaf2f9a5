# FM1: a restore never ended in an arc that the app's own junk had filled

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers. No release had this.

**Showed.** `import --replace` took the accounts away, left the junk, and ended `full` on every run.

**Cause.** It deleted last, since the quota had room, and took full holders for something that passes.

**Fix.** If holders are full and the app takes more in some arc than the file will, the import begins again and deletes first. It then waits about a minute for them to say that they have room.

**Test.** `TestAnImportThatMayNotFinishDropsNothing` has the case, which failed before.

**Limit.** If it was other apps that filled them, it has then deleted keys and still ends `full`, until there is capacity. Nothing that a client can read tells the two apart.
