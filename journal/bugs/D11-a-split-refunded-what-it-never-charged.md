# D11: a split refunded what it had never charged

**Found by** a review of the design, by reading.

**Showed.** After a split, pending transactions had no room reserved. When they or the parent's pins ended, that wiped out newer charges, so an app could pass its quota.

**Cause.** A new arc counted overhead from 0.

**Fix.** Under rules 7 its first block charges the intents and pins that it has inherited (`txn/bequest.go`).

**Tests.** `TestRunningCountsEqualTheRecordsThroughSplitsAndGrants` works out apps' keys, loans and reservations, groups' sizes and members' spending from the records, after every block of random traffic. It and `TestAParentsPinGivesBackOnlyWhatItKept` failed before.

**Cost.** That block reads the arc's intents, up to 32 MiB.

**Left.** Inherited memos and dead items are still not charged: see [T8](T8-counts-after-splits.md).
