# R143: retries left an overloaded arc no time for writes

**Showed.** ringstress's `overload -apps 100`, with seven peers on two cores: at three times capacity goodput was 39% of it, or sank to an eighth by the end. Single writes also timed out well after an overload.

**Cause.** Counts on the peers showed a coordinator with an empty queue, which took in a seventh of what it was offered. It dropped the rest unread, so 500 clients turned to the other voters, each within its own budget.
Since L2 those voters relay almost nothing, but each still checked and kept 1,000 writes a second. A client that doubted the coordinator also sent every new write to a second voter.

The late writes were not caught in the act. A request was dropped after 500 ms even if the backlog came from one stall, and after an overload a client may wait 5 s before it asks again.

**Fix.**

| Where | Rule |
|---|---|
| Coordinator | It refuses for backlog before it checks the signature |
| Other voters | One that runs late and holds 256 requests refuses, unchecked, an app that has one waiting for its turn. Not while the coordinator shows no progress |
| Client | For 2 s after such a refusal it retries only as often as it is answered, turns to other voters once a second, and keeps 8 writes waiting beyond those that it sees served, not 32 |
| Loop | A request waits 1.5 s before it is dropped |

**Tests.** `TestAVoterThatRunsLateChecksNoMoreOfAFloodThanItCanRelay`, `TestACourierRetriesOnceASecondWhileAllVotersAreSwamped`, `TestABacklogThatALoopCanClearLosesNoRequest`. The simulator has no queue of requests in its loop, so it was not tried there.
`TestAPeerWithLongTurnsStillServesRequests` now has a turn of 2 s, since one of 1 s drops nothing.

**Runs.** All shared their cores with other work, at a load of 30 to 150 on 32 cores. The trial wants 50%, and no failure from 15 s after the overload.

| Build | Apps | Goodput | Result |
|---|---|---|---|
| Before | 1 | 62% | passed |
| Before | 100 | 68%, falling to 13%; 39% | failed twice |
| With the refusals and the limit on retries | 1 | 72% | passed |
| | 100 | 57%, 65%, 43% | 26 late failures; passed; failed |
| And 8 writes waiting | 1 | 58% | 40 late failures |
| | 100 | 56%, 49% | 4 of 360,074 reads timed out afterwards; failed |
| And 1.5 s in the loop | 1 | 60% | served all from 10 s, and lost 32 in a stall at 35 s |
| | 100 | 75% | passed |

**Left.** The trial is still marginal on such a machine, and has not been run on a quiet one. It takes capacity from 6 s on an empty store, and half of that keeps the peers' two cores 90% busy. No test is marked for it.

**Failed.** The voters' refusals alone gave 32%: they only read twice as many retries.

**Cost.** On a busy machine, a client that reaches only other voters may be refused.
