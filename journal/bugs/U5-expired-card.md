# U5: an expired card wrote through a lying coordinator

**Showed.** A put was committed 4 minutes after its card had expired by 18 voters' clocks.

**Cause.** Voters judged cards at the block's time, if that was the earlier.

**Fix.** The voter's clock alone decides, less the 20 s that an entry may wait.

**Test.** `TestAnExpiredCardCannotWriteThroughALyingCoordinator`.

**Cost.** An honest coordinator with a slow clock loses the role if it proposes such a write.
