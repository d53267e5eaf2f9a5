# FU2: a deleted value can outlast a purge that begins during a scrub

**Open.** If a peer's purge begins while its daily scrub reads an idle arc, values that were deleted before the scrub can stay in its files until the next purge, 12 hours later. They are sealed, and no read gives them.

**Concerns** apps.

**Found by** the tester who repeated the check of every promise, on real peers whose clocks leapt, which makes the overlap far likelier.

**Showed.** Deleted values stayed for 19 hours, where the manual promises 16. That was so on both peers that met the overlap, and on none of 94 others.

**Cause,** by reading and by the test. In an idle store a deletion waits in the open patch, and reaches Pebble only with the purge. Pebble's part of the scrub's snapshot is older than that, so it keeps the value.

**To try.** Purge again as soon as the snapshots that a purge met have closed. It was not tried.

**Test.** `TestAPurgeErasesWhatWasDeletedBeforeASnapshotOpened`, marked. `TestAPurgeErasesAValueFromTheLastLevel` is the same with no snapshot, and passes.
