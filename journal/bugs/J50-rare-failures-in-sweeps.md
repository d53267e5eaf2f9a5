# J50: rare failures in sweeps

**Open.** Rarely, a peer that joins amid churn only stands by, though it is due a vote.

**In full.** Rarely, a peer that joins amid much churn has its copy in time, and yet only stands by while a farther peer votes. Also rarely, a peer takes over 30 s to learn of a newcomer. Nothing is lost.

**Concerns** volunteers.

**Found by** sweeps of [the audit's scenarios](../audit.md) and of [the overlay's tests](../overlay.md#open), on older code.

**Showed.** The four old seeds of the audit that were tried now keep every promise: `audit-members` 93668, `audit-thrift` 120017, and `audit-budgets` 111074 and 111506. But a seed gives another run once the code has changed, so new ones were swept at b906154d.

| Sweep | Failure |
|---|---|
| Those three scenarios, in 144 runs from seed 990001 | `audit-members` 990032 breaks `settles`. Peer 17 joins at 16 s, and has a whole copy at 62 s, 2 s after the churn stops. The change at 85 s makes it a standby |
| `audit-budgets`, in 24 runs from seed 930000, at df392712 | 930003 and 930008 break `settles` in the same way. None does at 9d1a9e54, so it may have become more common |
| Three of the overlay's tests, on 38 seeds from 101 | On 114 and 129, a peer is still wrong about a newcomer 30 s after it joined among liars. On 116, one of 40 overloads raises a false alarm |

**Cause.** None is traced. Peer 17 got no copy for 46 s, so its arrival may have been too old for the voters to give way to it, as in [R170](R170-slow-newcomer-has-no-vote.md).

**Tests.** `TestANewcomerAmidMuchChurnGetsItsVote` and `TestEveryJoinAmongLiarsIsKnownInHalfAMinute` are marked. The false alarm showed on 1 seed of 900, and on none [since waits follow the ring's slowness](../slow-is-not-dead.md).
They are allowed to pass, since their seeds depend on all that peers send. If they do, sweep again before calling the bug fixed.
