# BT1: a burst of a few hundred writes jammed an idle arc

**Fixed.** On real hosts a preload sent an arc a few hundred writes at once, and it answered none of an app's for 40 s. In the simulator, on lines of 10 Mbit/s, it saved 18, 0 and 0 of a new client's 300 within their 5 s, and changed coordinator.

**Cause.** A coordinator lets its blocks grow eightfold for each one that leaves in good time, and counted that one by its `Msgsize`. A new client's writes each began with a small entry that asks the arc's time. 167 of those counted as 120 kB, and were sent as 8.
The limit grew on that, and within half a second 8 MB of values were queued on an uplink that carries 1.25 in a second. The writes ran out in that queue, their resends joined it, and the voters deposed the coordinator. A client that knew the arc already did not jam it.

**Fix.** A block counts for at most twice what was sent. On three seeds the arc now saves 161 to 173 in time and keeps its coordinator, and with retries has all 300 after 9 s, against 11 to 17. A no-fibre arc's transfers, at up to 400 a second, wait exactly as before.

**What failed.** Holding entries back while the uplink has 100 ms queued mended one client's burst, but not twenty apps'. Counting only the bytes sent did no better than twice those, and would shrink ordinary blocks.

**Not shown.** The real run was not repeated, so it may have had other causes too.

**Tests.** `TestANewClientsBurstDoesNotJamAnIdleArc` and `TestABlockShowsOnlyWhatItsUplinkCarried`.
