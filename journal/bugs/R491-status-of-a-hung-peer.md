# R491: `status` did not name a hung disk once the peer had stopped on it

**Open.** A hung disk can stop the whole peer, and `status` and `leave` then only name the disk.

**In full.** If a peer's disk hangs while its store needs a new log, the whole peer waits for it. `status` and `leave` then only name the disk, and its arcs replace it as an absent voter. Nothing is lost.

**Concerns** volunteers.

**Found by** a tester of R342's repair, who saw a peer stop answering `status`. The author of this fix traced it.

**Showed.** A voter's syncs hung under a trickle of puts. After 40 s `status` waited for 10 s, and said only that the peer did not answer.

**Cause.** The store needs a new log now and then, and closing the old one waits for its sync. The peer's loop then waits too, and `status` asks the loop.

**Fix.** While a sync is overdue, an order that the loop has not answered in 5 s fails with the store's warning. It gives no empty status, which `leave` would take for the end of its handover.

**Test.** `TestStatusNamesAHungDiskThoughTheLoopWaitsForIt`.

**Cost.** None. A peer that has stopped on its disk cannot leave either; its cohorts replace it as an absent voter.

**Still open.** `TestAPeerGoesOnAnsweringWhileItsDiskHangsOnANewLog`, marked. The write that needs the log comes from the loop, and Pebble holds it. To try: let such writes wait in memory, as they do [for room](P3-nearly-full-stalls.md), and take no blocks meanwhile.
