# R777: the lab excused the wrong stalls

**Fixed.** [R662](R662-the-lab-blames-a-stalled-client.md)'s fix put every late timer down to the machine, and looked only past the timeout.

| Case | Before | Now |
|---|---|---|
| A client keeps its own process busy | With 600 spinning goroutines planted, all 2.95 s of lateness were excused | None is. The process's CPU time for each core is taken off each stall |
| The machine stalls after a request's start is noted, and before the client is called | The client was blamed, though its timeout had not begun | That time is excused |
| A request is still open at the end, and its lateness is excused | It was not counted at all | It lowers the coverage |

The second is the likely reason why `TestMoneySurvivesTheDeathOfEveryPeer` once saw a refusal take 6.8 s of 5, at a load of 200 on 32 cores:
that request had itself begun at least 171 ms late. Three more runs, at a load of about 150, did not repeat it.

**Tests.** `TestOnlyTimeInWhichTheLoopCouldNotRunCountsAsStalled` and `TestAStallBeforeTheClientIsCalledIsNotTheClients`.
