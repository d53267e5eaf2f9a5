# R778: the test of refused writes no longer noticed a slow full disk

**Fixed.** [R661](R661-refused-writes-on-a-busy-machine.md) gave each try twice as long as the last. With a pause of 2 s planted in each large write to a full disk,
the test as it had been failed, and the doubling one passed.

**Fix.** The test is as it first was, with 1.5 s for every try, and CI gives it free cores. For a while a retry got twice the time of a ring with room, which could hide a slow disk on a busy machine.

**Test.** `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk`.
