# R778: the test of refused writes no longer noticed a slow full disk

**Fixed.** [R661](R661-refused-writes-on-a-busy-machine.md) gave each try twice as long as the last. With a pause of 2 s planted in each large write to a full disk,
the test as it had been failed, and the doubling one passed.

**Fix.** Every try has 1.5 s again. Before a retry the same write is timed on a second ring, which has room, and the retry gets twice that time if it is longer. The planted pause fails it.

**Test.** `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk`.
