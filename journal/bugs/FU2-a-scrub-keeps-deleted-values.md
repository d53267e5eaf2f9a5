# FU2: a deleted value can outlast a purge that begins during a scrub

**Open.** A deleted value can stay in a peer's files, sealed, for 12 hours longer than promised.

**In full.** If a peer's purge begins while its daily scrub reads an idle arc, values that were deleted before the scrub can stay in its files until the next purge, 12 hours later, or until the first purge after an arc has changed. They are sealed, and no read gives them.

**Concerns** apps.

**Found by** the tester who repeated the check of every promise, on real peers whose clocks leapt, which makes the overlap far likelier.

**Showed.** The manual promises 16 hours. One peer erased the values after 19, and one still had them after 45. It hit 3 of 6 peers whose purge met the scrub, and none of 94 others. Version 0.4 has it too.

**Cause,** by reading and by the test. In an idle store a deletion waits in the open patch, and reaches Pebble only with the purge. Pebble's part of the scrub's snapshot is older than that, so it keeps the value.
By reading alone, a snapshot that opens just after a purge has begun also makes no further purge due.

**To try.** Purge again as soon as every snapshot that was open at any time during a purge has closed. It was not tried.

**Test.** `TestAPurgeErasesWhatWasDeletedBeforeASnapshotOpened`, marked. `TestAPurgeErasesAValueFromTheLastLevel` is the same with no snapshot, and passes.
