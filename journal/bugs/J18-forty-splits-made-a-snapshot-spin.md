# J18: an arc that had split 40 times made a snapshot spin

**Fixed.** A tester of backups found it by reading.

**Cause.** The reader draws names until one falls in each arc, which there takes 2^40 draws.

**Fix.** An arc that has split over 24 times gives `unavailable` at once, and is named. A ring of 40,000 peers has split about 10 times.

**Test.** `TestAnArcThatHasSplitFortyTimesIsRefusedAtOnce`.

Two [other suspicions](../review-of-disks-backups-and-reads.md) under this id were not tried: that a captured arc can call its copies urgent, or keep a meter weighing.
