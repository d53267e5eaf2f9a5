# DK5: a copy beside a set-aside store filled the disk, at every start

**Fixed.** A tester of disks deleted one table of a store of 270 MB, on a disk of 500 MiB. The peer copied until the disk was full and exited, and so did the next start.

**Cause.** A copy of the whole ring had no bound. The damaged store was erased only once that copy had ended.

**Fix.** Such a copy waits once it is 16 MiB into the store's working room, and `status` says so. A copy that waits for room no longer keeps the damaged store, since more than f voters have vouched for the arc.

**Tests.** `TestACopyOfTheWholeRingStopsAtTheDisksEnd`, `TestASetAsideStoreGivesWayToACopyThatNeedsItsRoom`.

**Cost.** The peer has no vote there for the hour in which the damaged store is kept, unless its owner frees room.
