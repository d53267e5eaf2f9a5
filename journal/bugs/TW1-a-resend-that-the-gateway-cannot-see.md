# TW1: a Redis resend that the gateway cannot see

**Open.** A Redis library's automatic resend can apply a write twice if it goes to another gateway or a restarted one, or if the gateway does not see the first connection close before its reply. Turn the library's resends off, or send such writes over HTTP with an `Idempotency-Key`.

**Concerns** saved data.

The protocol has no request id, so [the rule](../redis-resends.md) rests on one gateway's seeing a caller hang up unanswered. In each case below, the gateway gets just what it gets from an app that has heard its reply and means the write again.

| Case | Why |
|---|---|
| Another gateway, or a restart | It has only the resend. The ring could remember each write's words, but not whether its caller heard |
| The network between them drops the close, or a proxy takes the reply and drops it | The first caller seems to be waiting, or to have heard |
| The reply reaches the caller's kernel between its timeout and its close, the timeout is under 0.5 s, and its host has reset or timed out before, but not timed out in the last minute | That reset is also how some libraries end every connection |
| A timeout under 20 ms, a resend over a minute later, or one from another address | These are the rule's bounds |
| On another system than Linux: a paused gateway, a close that crosses a reply between two machines, or a resend that is read before the close | Only Linux is asked about a connection's packets |

Redis has the first two as well.

**Test.** `TestAResendThroughAnotherGatewayIsNotApplied` is marked.
