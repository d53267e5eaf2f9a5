# CR1: a seated copier that missed an epoch could not vote

**Found by** a tester of the core, on real peers.

**Showed.** A newcomer was seated while it copied, crashed, and came back after the arc had split. It took itself for a wiped voter. With one more voter dead, both halves stayed out with three of four up.

**Cause.** The record of its seat was not synced, and its [probe](../probe-before-seating.md) covered only the very next cohort.

**Fix.** The record is synced. A probe also covers a cohort whose lineage passes through one that it covers: if that one did not exist when the nonce was drawn, nor did its descendants.

**Test.** `TestASeatedCopierThatMissesAnEpochStillVotes`.

**Cost.** One sync for each seat taken without a copy. A copier that misses several epochs may get a lineage that skips the first, and is then still blank.
