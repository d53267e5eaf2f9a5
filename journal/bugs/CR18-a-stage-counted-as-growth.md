# CR18: a voter that missed many overwrites never caught up, though its disk had the room

**Found by** a tester of the core, on real processes. Version 0.4 caught up on the same disk.

**Showed.** In a ring of one arc, a voter on a disk of 330 MB missed the overwriting of 84 values of 1 MB, each with one 100 bytes longer. Its copy stopped for good at 41 MB, with 102 MB of ballast unused.
It kept its seat, so one more absence stopped the arc. Nothing was lost.

**Cause.** A replacement is staged beside the old copy. For the whole ring, the meter compares all that the store uses with what the disk offers, so the stage counted as growth.

**Fix.** Only the disk's end stops such a replacement, as it alone stops the whole ring's blocks.

**Test.** `TestAReplacementOfTheWholeRingMayBeStagedInTheWorkingRoom` failed before.

**Cost.** The stage may use the store's working room until the copy ends. If the difference does not fit there either, the voter says that it has no room, and waits until its owner frees some ([FQ2](FQ2-no-room-for-the-difference.md)).
