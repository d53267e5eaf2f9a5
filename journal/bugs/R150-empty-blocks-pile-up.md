# R150: a captured arc's empty blocks piled up

**How it showed.** By reading, and then in a test: a holder kept every empty block that was certified and not committed, in memory and on its disk. Each new one also took longer, since the run was searched.

**Cause.** Voters bounded the uncommitted blocks that have entries, and signed any number of empty ones. A holder must be able to fetch whatever they may have signed.

**Fix.** The bound is on each coordinator's blocks in the run, so a liar cannot use up what an honest one needs to commit it. Each has an equal part of 4,096, and at most 768.
Voters stop at two thirds of that, and holders fetch up to the whole. Past one third a coordinator may open a term only after 10 minutes with no block, so an honest one keeps the rest through a long spell of trouble.
Shedding forks no longer searches a list for each block, and keeps one block of the round last signed, where it kept any number.

**Tests.** `TestACapturedArcsEmptyBlocksDoNotPileUp` failed before. `TestACoordinatorThatHogsARunLeavesTheNextRoomToCommitIt` and `TestSheddingKeepsOneBlockOfTheRoundLastSigned` hold the rest.

**Cost.** With 19 coordinators, an arc in which over 1,300 terms in a row each certify a block and commit none then waits 10 minutes a term. After as many again, which takes over nine days, it needs `recover`.
With one coordinator that is 256 terms, and nearly two days. Voters of the second release sign any run, and an upgraded holder follows one past the bound only once it is committed.

**What failed.** One bound of 256 on fetched runs broke `TestAnyRunOfCertifiedBlocksCanBeFetched`, and rightly: one lying coordinator of an honest arc could reach it, and nobody could then add the two blocks that commit the run.
