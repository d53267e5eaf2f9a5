# J45: a flood from many clients fails another app's writes

**Open.** While hundreds of clients flood an arc, many of another app's writes there time out.

**In full.** If hundreds of clients flood an arc on home lines, another app loses many of its writes there to timeouts, and a new client most. Nothing saved is lost.

**Concerns** apps.

**Found by** the author of the [work on overload](../overload.md), in the simulator. Beside 240 such clients, a new one had 4 to 9 of its first 50 writes answered.

**Cause.** Each flooding client has a refused write waiting, and refusals and redirects fill the coordinator's uplink. [Cheaper redirects](../overload-feedback.md) did not end it.

**Test.** `TestAFloodFromManyClientsStopsNoOtherApp`.
