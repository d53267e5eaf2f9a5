# R540: an arc stops if its last voters that accept connections die within one grace

**Open.** If an arc has few voters that accept connections, and they all die within about 30 s, it stops until one returns or it is recovered, though other such peers were ready to take their seats.

**Concerns** stewards.

**How it showed.** A sweep found it: `audit-members`, seed 50011, breaks `settles`, `serves` and `no_stuck_keys`. It does so at 54c3343 too.
[The damping record](../damping.md#the-last-voters-that-accept-connections) had noted the case, but it had no test. Arc `01*` has seven voters:

| Time | Event |
|---|---|
| 7.4 s | Public voter 7 retires, just after public standby 10 has restarted. A phone takes the seat, which leaves two public voters, 12 and 4 |
| 10 s | Peer 12 dies for good. Its grace lasts until about 40 s |
| 35 s | Peer 4 dies for good. The five voters that are left are phones, and cannot reach each other |

Three public peers are up and have current copies, but nobody can coordinate the handoff that would seat them.

**Cause.** A grace is cut short by the number of voters lost, whether or not they accept connections. With 19 voters, three of the last four can be dead and still be waited for.
The README's limit, that an arc needs one live voter that accepts connections, covers the outage. But here there was time to prevent it.

**Tried.** In `survey`, call it a danger too if a public voter is lost and fewer than `lastPublic` are left. Seed 50011 then kept every promise, as did the 79 seeds from 50001, and the tests of `placement` passed, the one below too.
It is not in the product. One slow restart could then change a small cohort, and a hurried change also unseats any other voter that is briefly silent, which [once lost an arc](../audit.md).
It needs a sweep of all the scenarios, for that and for the bound of two changes. It would not help if the last ones die within seconds.

**Test.** `TestAnArcOutlivesItsLastPublicVotersIfSuccessorsAreReady` is marked.

**Way out.** Bring one of those voters back, or [recover](../../docs/stewards/recovery.md) the arc. Neither was tried on this run.
