# J41: a busy account fails on machines that pause

**Fixed.** Where peers on home lines often pause for some tenths of a second, a fifth or more of the transfers on an account that gets 150 a second could be `unavailable`. Nothing was lost.

**Concerns** apps.

**Found by** a run of `target` [on 2,560 real peers](../separate-hosts.md), where 45% of the hot keys' writes failed before any fault.

**Showed.** In the simulator, each peer had no processor for a twentieth of the time, in pauses of 300 ms on average. Without pauses, every write of each run was answered.

| Peers | Load | Writes that failed, with pauses |
|---|---|---|
| 32 | 150 transfers, 240 gets and 96 edits a second, on two hot keys | 8% |
| 19, one arc | the transfers and the edits | 15%, 0.5% and 29%, on three seeds |
| 19, several arcs | the transfers | 22% in the test's 8 s, and 38% in 12 s |

**Cause.** Traced in part. Pauses double or triple the waits. A client then has more requests out than the arc lately served in a sixth of their timeout, so it [refuses new ones unsent](../../docs/design/clients-leg.md#overload).
Why the waits stay long between pauses was not traced.

**What failed.** Allowing transfers a third of the timeout, like other writes, leaves 17% failed in the test.
Refusing nothing leaves 2%, but those have an unknown outcome, and the refusals are what keeps a flood from other apps.
The sixth now applies only after a voter has refused work, which [helps, but does not end it](../slow-busy-accounts.md).

**The rest of that run** was not made again, so it may have other causes too. Its late arcs had the look of [J38](J38-pauses-break-settles.md), and its failures in the cut may be [J39](J39-a-cut-locks-reachable-keys.md) and [R1050](R1050-a-cuts-backlog.md). Its seven late refusals are untraced.

**Fix.** It went with [overload's loops](../overload-feedback.md), and the work on capacity and locks beside them. The test now passes on 48 seeds of 48. Pauses of five times as much still fail many writes.

**Test.** `TestABusyAccountIsServedThoughItsMachinesPause`, on four seeds.
