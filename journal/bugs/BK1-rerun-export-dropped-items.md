# BK1: a refused export succeeded when it was run again, without some items (also D8)

**Found by** a tester of backups, on real peers.

**Showed.** After a rekey, the old backup device could not open two items of a list, and its export was rightly refused. The same command then exited 0, and replaced a whole backup with one that lacked them.

**Cause.** The spool kept the list without its unreadable items, under its true version. Only memory said that they were missing. The next run matched the version, and fetched nothing.
That note also outlived the list, so an export could blame a key that had since been deleted or replaced (D8).

**Fix.** Such a row is spooled under version 0, which no key has. Spools of version 0.4 are emptied, since they may have such rows. The note goes whenever its key changes.

**Tests.** `TestARefusedExportIsRefusedAgain`, `TestAnExportBlamesNoListThatIsGone`.

**Cost.** A resumed export reads such lists again. It was not measured.
