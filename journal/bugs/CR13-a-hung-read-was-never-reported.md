# CR13: a disk that hung on a read was never reported

**Fixed.** A tester of the core stopped the disk of a voter whose tables were not cached. `/healthz` never answered, and `status` did not name the disk.

**Cause.** The store timed only its syncs. The loop stuck in a read, so no sync began.

**Fix.** It also times each read, each opening for one, and each look at its room.

**Test.** `TestAReadThatHangsIsReportedUntilItEnds`.

**Cost.** Two locks and a look at the clock for each read of a file, which was not measured.
