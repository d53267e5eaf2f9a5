# G2: one large pending entry excused a censor

**Showed.** A censor that relayed a probe of 2 MiB every 10 s saved 0 of 10 writes in 5 minutes, and stayed.

**Cause.** Every entry's allowance grew with the largest pending one, past an entry's life.

**Fix.** A timed entry is due by a time that depends only on its own size (`Pacemaker.Due`). What each voter shares has a window of its own, and no sender may fill the pool.

A second reading filled the clients' window with two lying peers' probes, so that no write was timed. What peers send now has a window apart from the apps'.

**Tests.** `TestLyingPeersCannotFillTheWindowForAppsWrites`, `TestALargePendingEntryDoesNotExcuseACensor`, `TestJunkFromALiarNeitherCrowdsOutNorExcusesAnEntry`.

A censor of large writes alone is [R141](R141-censor-of-large-writes.md).
