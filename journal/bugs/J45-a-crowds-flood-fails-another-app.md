# J45: a flood from many clients fails another app's writes

**Open.** While hundreds of clients flood an arc, many of another app's writes there time out.

**In full.** If hundreds of clients flood an arc on home lines, another app loses many of its writes there to timeouts, and a new client most. Nothing saved is lost.

**Concerns** apps.

**Found by** the author of the [work on overload](../overload.md), in the simulator. Beside 240 such clients, a new one had 4 to 9 of its first 50 writes answered.

**Cause.** Each flooding client has a refused write waiting, and refusals and redirects fill the coordinator's uplink. [Cheaper redirects](../overload-feedback.md) did not end it.

**Traced further.** On six seeds the other app now has 58 to 92% answered, and most of the rest are refused unsent. The crowd's first contacts delay the first blocks, and the [window](../overload-feedback.md) probably takes that for the arc's usual pace,
since it keeps rounds at 500 to 800 ms. A light app then has several writes waiting, which is over its 25th of the backlog. It is refused, and its client holds the next ones back.

| Tried | Result |
|---|---|
| An app with under 16 kB waiting is never refused | All answered on three seeds of eight, and at least 80% on the rest. But the flood's own saved writes fell by a fifth |
| The window's usual pace is bounded by the fastest round | Not built: by arithmetic it would hold an arc on starved machines to blocks of 42 kB |

**Test.** `TestAFloodFromManyClientsStopsNoOtherApp`.
