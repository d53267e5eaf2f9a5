# D7: room does not allow for indexes

**Open.** Very small keys can take twice the room that they count for, and their arc can grow after a split though it is full.

**In full.** An arc of very small keys grows for a while after a split, even if it is full. Such keys can also take twice what they count for in a quota.

**Concerns** volunteers.

**Found by** a review of the design.

**Cause.** Each half builds its own index, of 68 bytes a key, before the lower one deletes the parent's. A key counts for 96 bytes beyond its contents, which is less than its records take. An arc's own size does count them all.

**Not built.** A higher charge would put apps over their quotas at an upgrade, and their backups would no longer fit. Deleting the old index first would help the lower half alone.

**Test.** `TestAFullArcDoesNotGrowBySplitting`.
