# R381: after an outage, reads across arcs filled an app's room

**Found by** reading the cause of [R380](R380-locked-after-an-outage.md), and then shown by a test.

**Showed.** After 8 hours with no block, an app at its quota read 100 keys across arcs each second. From the 519th second its reads got `full`. With no gap they were all served.

**Cause.** Such a read leaves a mark at each position until its deadline has *settled*, and the settled time stands still for up to two hours after a gap. An idle arc has such gaps too.

**Fix.** Under rules 5, once an app has 1 MiB of overhead, the sweep drops its marks that are past their deadlines. The arc keeps the span of those deadlines instead, and refuses reads in it until it has settled (`txn/closed.go`).
If time goes back, those dates come again, and reads must be served then. So only a read's first three attempts lose their marks and are refused. A client of any release gets through with its fourth.

**Tests.** `TestReadsAcrossArcsDoNotFillAnAppsRoomAfterAnOutage`, and `TestAReadWhoseMarkWasDroppedGetsNoSecondYesWhenTimeGoesBack`, which splits the arc twice.

**Cost.** If the arc's time does go back, reads across arcs take four attempts while it passes through the span again. Marks of fourth and later attempts, and of refused writes, still wait for the leap to settle.

**What was weighed.** Eras could void the reads, but clients of earlier releases cannot name one, and marks would still have to last six minutes.
