# A Redis library's resend

**Problem.** Ruby's client resends after 1 s, and 95 calls of `incr` counted 98 ([M13](bugs/M13-a-stock-client-resent.md)). [KN2](bugs/KN2-stock-client-added-twice.md) had the gateway answer within 2.5 s, which suits only go-redis, and only while the gateway itself runs.

**What every library does** is to close the connection first, since a late reply would be taken for the next command's. The gateway sees that close, whatever the timeout was.

| Option | Verdict |
|---|---|
| Answer sooner still | Fits another library, and fails more writes. Any app can set a shorter timeout |
| Cancel a closed connection's write | It may have applied already, with its receipt on the way. A close also looks like the end of a script's input |
| Give the resend the first one's reply | No errors. But an app that saw a timeout, and then means the write again, is told that it applied when it did not. The bytes are the same in both cases |
| Hold all of a host's commands until its closed connections are settled | Orders them, but the resend then applies after the first. One stalled arc would hold up every caller behind a proxy |
| **Do not run it, and say `OUTCOME_UNKNOWN`** | Chosen. That is true of a resend and of a new write alike, no library resends after an error reply, and the manual already says what to do. If the first surely changed nothing, the second runs |

Only the last was built. Each unheard write stands in the way of one write with the same words from the same host, for a minute. If another thread's gets there first, it takes the error and the resend runs: the count and the replies are the same as if they had come in the other order.

## Who has not heard

| Seen | Taken for |
|---|---|
| A close with replies owed, 20 ms or more after the pipeline began | A timeout. All of that pipeline's writes count, answered or not, since go-redis resends it whole |
| A close within 20 ms, or a caller that goes on to acknowledge its replies | The end of a script's input |
| A close that does not acknowledge the last reply | A timeout that crossed it |
| A reset just after a reply | A timeout with the reply unread. But some libraries end every connection so. After a host's first reset, only a reply that took over 0.5 s counts, but for a minute after any plain timeout there. Such a library gets one needless error, or more in that minute |
| Commands that lay unread, and then a close (Linux dates both) | The gateway was paused, and the caller gave up. They are not run. Other connections that lay unread wait 20 ms, so that closes are seen before resends |

The first version passed the runs below, and a tester still found two ways to apply twice: [a write that had not begun](bugs/TE1-a-waiting-write-ran-after-its-resend.md) at the close, and [a resend that was read first](bugs/TE2-a-resend-was-read-before-the-close.md).
On loopback a reset comes back at once, and each library here has one call under way and pauses before it resends.
A reset at first counted only after 0.5 s. One of three later runs then applied 2 writes twice, and a run with 55 pauses near a timeout of 300 ms applied 7: the reply had come in the 2 to 10 ms before the close.
Trusting a host's resets from its first one until its next plain timeout still let 3 through in three such runs, since callers time out together.
Later sets of three or four such runs each had one with 2. Those that were traced were [resends read before a close that crossed the reply](bugs/TE6-an-answered-write-was-resent-before-the-close-was-read.md). Since that fix, two such runs and one of all the libraries have had none, which is too few to rule out a race so rare.

## Runs

`experiments/redis-resends/stalls.py` pauses four real peers five times, for 0.3 to 6 s, and the gateway three times, for 0.45 to 6.5 s. Each library runs with its defaults, and with timeouts of 300 and 1,000 ms, for about 2,800 writes in all.

| Library | Applied twice, before | Now | Errors, before | Now |
|---|---|---|---|---|
| redis-rb 4.8 | 21 | 0 | 71 | 88 |
| redis-py 4.3; 7.4 | 19; 28 | 0 | 94; 10 | 116; 32 |
| ioredis 6; iovalkey 0.4 | 55; 63 | 0 | 6; 5 | 30; 31 |
| go-redis 8.11; 9.24 | 50; 29 | 0 | 28; 69 | 52; 88 |
| go-redis 9.24 with a warm pool; with pipelines | 42; 56 | 0 | 58; 23 | 79; 48 |
| go-redis's `MULTI`, node-redis, phpredis, Predis, Redis::Fast, lua-redis, hiredis, redigo, rueidis, which did not resend | 0 | 0 | 104 to 151 | 115 to 161 |
| Redis.pm, which did not either | 0 | 0 | 1,771 | 1,761 |

That is one run of each build, the second with the first version of the rule. None swallowed a write. With their defaults, redis-rb and go-redis applied one twice each.
redis-rb 5 and 6, which the report was about, were not to be had; 4.8 with their timeout of 1 s stood in. No Java or .NET library was run.

**Cost.** A library that does not resend can get one more error after a timeout, if its app's next write has the same words. So can an app that is restarted within a minute of dying in mid-write. Each pipeline costs one more system call.

What cannot be closed is [TW1](bugs/TW1-a-resend-that-the-gateway-cannot-see.md).
