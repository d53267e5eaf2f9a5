# FI1: loans' records pile up

**Open.** Each loan between arcs can leave 192 bytes in the app's quota for good, so an app whose large keys come and go slowly loses room. Its own backup may then be refused.

**Concerns** apps.

**Found by** a tester of the fix for BK11, on real peers. An app that filled 1 MB on 8 arcs 33 times had lost 124 kB. Version 0.4 does the same.

**Cause.** A loan lies at the group that needed it, so that it follows that data through splits. Its records go only if that very loan is repaid, and a search prefers a new one.

**To try.** Call in an arc's own loans before borrowing afresh, or move a loan whose group is empty to one name for each arc.

**Test.** `TestLoansRecordsDoNotPileUp`. The restore's part is [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md).
