# SA1: new voters fetched the same blocks over and over, while the arc was out

**Found by** a tester of handoffs, on 19 real peers.

**Showed.** Fifteen newcomers on 4 Mbit/s lacked 14 MB when they were seated. That needs 28 s, and the arc was out for 128 s.

**Cause.** After 3 s with no block, a new voter asked every fellow for 2 MiB at once. With that gone it was still 82 s: the fetcher forgot how long answers took,
so it asked again too soon, and it took a late repeat for a reason to ask for more.

**Fix.** Only the fetcher asks for blocks, and the next voters are among its sources. It times late answers too, and asks for nothing on a repeat. Once the epoch has ended, it waits twice as long as they took.

**Failed.** Waiting so long at all times left a standby idle for 11 s after a busy feeder had ignored it. Its catching up from the coordinator then slowed writes after a flood. A standby's retries now spare the coordinator too.

**Test.** `TestNewVotersFetchTheLastBlocksOnce`: 8 MB on 2 Mbit/s need 32 s, and take 45 s, where they took over 10 minutes. On real peers the arc served after 38 s.

**Cost.** After an epoch's end, a source that slows its answers step by step can be waited for up to 20 s longer, where it was 3 s. That was not measured. The arc is still out while its new voters' lines carry what they lack.
