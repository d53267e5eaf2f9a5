# CK2: on a slow line, a large value comes many times over

**Open.** On a line too slow to carry a value within the timeout, a read or a watch downloads it many times, and can take minutes.

**In full.** If a value, or a page of a list, takes longer than the timeout to cross a client's line, several voters send it at once, even in a cohort of 4. With 4 voters at 2 Mbit/s, a watch of a 1.5 MB list took 24 to 78 s and 6 to 19 MB to give its first state. With 19 at 1 Mbit/s, a watch of 1 MiB can take minutes to give its first state, and download ten times that or more. Nothing is lost.

**Concerns** apps.

**Found by** mending [the simulator's downlinks](R1202-simulated-tcp-outruns-a-downlink.md), after which [CL11](CL11-a-keys-watch-on-a-slow-line.md)'s test failed. A tester of the clients then saw it with 4 voters.

| 1 MiB at 1 Mbit/s, which needs 9 s, from 19 voters | First state after |
|---|---|
| Real peers and a gateway behind `tbf`, one run | 98 s, and 12.3 MB |
| The simulator | 248 s |

**Cause,** in part. A client waits for an answer that is said to be coming as if its line had 5 Mbit/s. It then asks two more voters in each round, and at times all of them. Each sends the whole value, and they share the line.

**Test.** `TestAWatchOnASlowLineGetsWhatTakesLongerThanItsTimeout` is marked.

**What failed.** Doubling that wait with each round made it slower still, since the read is also sent as a transaction, and requests that have no such word go to every voter.
