# BL1: a bulk load could leave an arc with no answer for a minute

**Found by** loading records on 32 real hosts, of which about eight voters were slow machines.

**Showed.** 128 writers sent transactions of 25 kB. For 56 s every one timed out, with no fault, and the arc committed only about 15 blocks.

**Cause.** A block's size follows what the arc has shown that it carries, but [parcels](../parcels.md) did not count, since they spare the coordinator's uplink. So one block took
all 128, about 3 MB, which the slower voters needed seconds to run. With the block before it, that was past the clients' timeout. They all sent their writes again, which made the next
block as large, so the arc saved the same writes over and over, and always too late. Blocks were certified in time and reads worked, so no voter complained and no client gave up early.

**A wrong guess.** Laggards were thought to fall behind the kept blocks while terms churned. Term 137 looked like churn, but a complaint skips a whole round of turns, so that was about six changes.

**Fix.** Parcels have a window of their own, of the same kind, which measures whole blocks and begins at 256 KiB.

Writes saved in 40 simulated seconds, by 19 voters, of which eight run blocks at one to four times a rate and pause for 15 to 45% of the time. Each cell is one run.

| Rate; writers | Before | The window | And no parcel begins behind a second's backlog | The same, counting those under way |
|---|--:|--:|--:|--:|
| 0.5 MB/s; 128 | 231 | 1,024 | 774 | 819 |
| 0.4 MB/s; 256 | 25 | 461 | 422 | 404 |
| 1 MB/s; 400 | 908 | 1,291 | 1,229 | 1,549 |
| 1 MB/s; 128 | 1,772 | 1,823 | 2,163 | 1,927 |

Holding parcels back gained nothing clear, so only the window was kept.

**Tests.** `TestABulkLoadGoesOnAtTheSlowerVotersPace` failed on six seeds of six without it, and passes on all with it.

**What is left.** The arc still runs at its 13th voter's pace, so slower voters and standbys fall behind and may need copies. With far more writers than it can serve within their timeout, many calls still time out.
