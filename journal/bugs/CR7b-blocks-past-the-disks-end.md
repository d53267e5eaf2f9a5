# CR7b: a holder took blocks until its disk ended

**Fixed.** A tester of the core had a peer with a disk of 100 MB seated in an arc of 130 MB. It fetched blocks until it exited, and did so again at each start. This is the second cause of CR7.

**Cause.** Blocks that apps had signed were held to no room at all.

**Fix.** A holder neither fetches nor votes for a block of over 16 KiB that may grow its arc once less than 32 MiB of its disk is left, nor for any with entries under 4 MiB. Both are less on a disk under 128 MiB.
It warns, and serves its other arcs.

**Tests.** `TestNoFetchedBlockIsRunAtTheDisksEnd`, `TestAStoreRefusesBlocksBeforeItsDiskEnds`.

**Cost.** Such a voter counts as absent a little sooner than when it exited. A voter whose disk another file has filled [still exited](FK2-a-copy-took-a-full-disks-last-room.md).
