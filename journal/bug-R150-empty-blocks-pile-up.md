# R150: a captured arc's empty blocks pile up (open)

**How it showed.** By reading, and then in a test: a holder keeps every empty block that is certified and not committed, in memory and on its disk. Each new one also takes longer, since the run is searched.

**Cause.** Voters bound the uncommitted blocks that have entries, and sign any number of empty ones. A holder must be able to fetch whatever they may have signed.

**Fix.** None yet.

**Test.** `TestACapturedArcsEmptyBlocksDoNotPileUp`, which is marked.

**What failed.** A bound of 256 on fetched runs broke `TestAnyRunOfCertifiedBlocksCanBeFetched`, and rightly. One lying coordinator of an honest arc can certify a longer run by renewing its term,
and the voters that it left out could then never catch up. Voters cannot refuse at a bound either, since it takes two more blocks to commit the run. It needs a log that keeps a run of empty blocks as one.
