# BP1: gets of many keys that had just expired crawled

**Concerns** apps.

**Found by** the trials of [chores](../chores-yield.md), where a third of such gets' tries failed.

**Showed.** 150,000 keys expired together, in an arc with no writes, and 256 gets of them were under way. Blocks took up to 1.5 s.

**Cause.** There were two.

| What | Fix |
|---|---|
| A get waits for a block to delete its key. That block scanned for it, which sorted the changes of every block in flight and passed over all the keys that had gone | A run of one key is looked up |
| Only writes made chores yield. So beside gets alone, the sweep took whole blocks of 2,048 keys with no rest | Gets that wait for a key to lapse count as requests |

| Four voters and the client on two cores of a busy VM, one run each | Gets a second | Median, ms | p99 |
|---|---|---|---|
| Before | 380 | 652 | 1,568 |
| The lookup alone | 2,250, and 430 once the sweep had begun | 75 | 695 |
| Both | 3,680 | 63 | 174 |

No try failed in these runs, so the failures themselves were not reproduced: the first trial's arc was far larger.

**A wrong guess.** We first ran it beside 50 writes a second, where the lookup gained only 5%. Writes had already made the sweep gentle, and compaction took 42% of the CPU.

**Test.** `TestGetsOfOverdueKeysCostNoScansAndMakeChoresYield`.

**Cost.** The sweep is slower while such gets last. Other reads still make no chore yield.
