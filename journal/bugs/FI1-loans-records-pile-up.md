# FI1: loans' records piled up

**Found by** a tester of the fix for BK11, on real peers. An app that filled 1 MB on 8 arcs 33 times had lost 124 kB. Version 0.4 does the same.

**Cause.** A loan lies at the group that needed it, so that it follows that data through splits. Its records go only if that very loan is repaid, and an arc with room to spare made a new loan instead.

**Fix.** Under rules 7 an arc that tells its room also names one of its debts. If it can repay that, the client has it do so, and then asks the creditor.

| Bytes of records after 600 writes and deletes, in a quota of 1 MB | Before | After |
|---|--:|--:|
| 2 arcs, four values of up to 200 kB at a time | 960 | 384 |
| 8 arcs, twelve of 60 kB | 35,328 | 960 |
| 8 arcs, one of 300 kB | 50,880 | 2,305 |
| 32 arcs, six of 100 kB | 437,750 | 13,243 |

The figures after the fix were about the same at 150 writes.

**Test.** `TestLoansRecordsDoNotPileUp` failed before. The restore's part is [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md).

**Cost.** One more transaction and one more read for each debt that a search meets, and up to 2 s if the creditor's arc is out.

**Limits.** A debt that rules 6 stored is not named until it changes or its arc splits, so a pile from then stays, but does not grow. Clients of 0.4 call in no debts.

**What failed.** Repaying in part, or when writers compete for the last room, left none of four rivals the time to commit. One name for each arc's loans was rejected on paper, since they would not follow their data through splits.
