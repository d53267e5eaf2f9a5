# Retries left an overloaded arc no time for writes

**Showed.** ringstress's `overload -apps 100`, with seven peers on two cores: at three times capacity goodput was 39% of it, or sank to an eighth by the end. Single writes also timed out well after an overload.

**Cause.** Counts on the peers showed a coordinator with an empty queue, which took in a seventh of what it was offered. It dropped the rest unread, so 500 clients turned to the other voters, each within its own budget.
Since L2 those voters relay almost nothing, but each still checked and kept 1,000 writes a second. A client that doubted the coordinator also sent every new write to a second voter.

The late writes were not caught in the act. A request was dropped after 500 ms even if the backlog came from one stall, and after an overload a client may wait 5 s before it asks again.

**Fix.**

| Where | Rule |
|---|---|
| Coordinator | It refuses for backlog before it checks the signature |
| Other voters | One that runs late and holds 256 requests refuses, unchecked, an app that has one waiting for its turn. Not while the coordinator shows no progress |
| Client | For 2 s after such a refusal it retries only as often as it is answered, and turns to other voters once a second |
| Loop | Nothing is dropped until a card's backlog has stood for 2 s |

**Tests.** `TestAVoterThatRunsLateChecksNoMoreOfAFloodThanItCanRelay`, `TestACourierRetriesOnceASecondWhileAllVotersAreSwamped`, `TestABacklogThatALoopCanClearLosesNoRequest`. The simulator charges nothing for CPU, so it cannot show the whole.
`TestAPeerWithLongTurnsStillServesRequests` now has a turn of 2 s, since one of 1 s drops nothing.

**Failed.** The voters' refusals alone gave 32%: they only read twice as many retries.

**Cost.** On a busy machine, a client that reaches only other voters may be refused.
