# BK10: a restore by an old file deleted every balance, and then failed

**Found by** a tester of backups, on real peers.

**Showed.** After a rekey, `import --replace` with the old file deleted all funds, and exited 1 with no word of that. A device's file deleted keys, and was then denied.

**Cause.** The import learnt that it could not write a record only when it tried.

**Fix.** Before it changes anything, it checks that the file has each group's secret, that only the app's own file replaces members, that every record and name can be written, and that the keys are no larger than the quota.
Every error now says whether nothing was imported, or part.

**Tests.** `TestARestoreThatItsFileCannotFinishDeletesNothing`, `TestAFileThatCannotFitReplacesNothing`.

**Cost.** One read for each group with members, and one in each arc. It was not measured. The size is a lower bound, so a file that only just misses its quota is still found out late.
