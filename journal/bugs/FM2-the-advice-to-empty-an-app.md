# FM2: a refused import advised emptying the app, which ends its members' rights

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers. No release had this.

**Showed.** An owner followed the advice, and both imports exited 0. No member had a right to any group.

**Cause.** A restore gives back nothing that has been taken away, and the empty file took everything. Nor was the backup sure to fit afterwards.

**Fix.** The refusal and the manual name only a larger quota, a new app, and deleting unreadable keys.

**Test.** `TestAnImportThatMayNotFinishDropsNothing` checks the refusal's words, and failed before.
