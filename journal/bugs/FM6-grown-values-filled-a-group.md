# FM6: a restore never ended in a group whose values had grown to its limit

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers.

**Showed.** `import --replace` ended `too_large` on every run.

**Cause.** The room was in keys that the file also has, and the import shrank those first only after `full`.

**Fix.** After either refusal it begins again, and first deletes the keys that are larger than the file's.

**Test.** `TestAnImportThatMayNotFinishDropsNothing` has the case, which failed before.

**Cost.** Such keys are absent for a while.
