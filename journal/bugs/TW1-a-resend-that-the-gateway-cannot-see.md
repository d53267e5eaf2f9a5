# TW1: a Redis resend that the gateway cannot see

**Open.** A Redis library's automatic resend can apply a write twice, if it reaches another gateway or the network is bad. Turn those resends off.

**In full.** A Redis library's automatic resend can apply a write twice if it goes to another gateway, if the gateway's machine crashed, or if the gateway does not see the first connection close before its reply. Turn the library's resends off, or send such writes over HTTP with an `Idempotency-Key`.

**Concerns** saved data.

The protocol has no request id, so [the rule](../redis-resends.md) rests on one gateway's seeing a caller hang up unanswered. In each case below, the gateway gets just what it gets from an app that has heard its reply and means the write again.

| Case | Why |
|---|---|
| Another gateway | It has only the resend, as below |
| A restart with another token or address, `--remember off`, or after the machine crashed | The notes below are lost, or are of no use |
| The network between them drops the close, or a proxy takes the reply and drops it | The first caller seems to be waiting, or to have heard |
| The reply reaches the caller's kernel between its timeout and its close, the timeout is under 0.5 s, and its host has reset or timed out before, but not timed out in the last minute | That reset is also how some libraries end every connection |
| A timeout under 20 ms, a resend over a minute later, or one from another address | These are the rule's bounds |
| On another system than Linux: a paused gateway, a close that crosses a reply between two machines, or a resend that is read before the close | Only Linux is asked about a connection's packets |

Redis itself has these with another server, and with a dropped close.

**A restarted gateway no longer applies a resend.** It notes each write's digest in a file before it runs it, and strikes it out once the reply is with the kernel. Its successor expects what stands, for a minute.
That costs two unsynced appends for each pipeline or write. `experiments/redis-resends/crashes.mjs` kills a gateway ten times under ioredis 6, in about 3,500 writes:

| Three runs each, in turn | Applied twice | Told `OUTCOME_UNKNOWN` |
|---|---|---|
| Before | 42, 37, 54 | 0 |
| With notes | 0, 0, 0 | 97, 111, 100 |

**Why another gateway cannot do the same.** Take two histories. In both, gateway A applies `INCR n` and is then cut off from the ring. In the first its caller hears the reply and means another through B. In the second it does not, and resends through B.
B and the ring see the same bytes at the same times, and one must apply while the other must not. So B could only refuse both, until A has told the ring that its caller heard.
That is a second write after each write, and a check in each. Equal writes from one host through two gateways would go one at a time, at two writes' latency each, which is what a busy counter behind a load balancer sends. It was not built.

**Test.** `TestAResendThroughAnotherGatewayIsNotApplied` is marked. `TestAResendToAGatewayThatHasCrashedIsNotApplied` has the restart.
