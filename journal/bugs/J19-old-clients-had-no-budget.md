# J19: old clients were answered outside any budget

**Fixed.** A reviewer found it by reading. It was not run as a flood.

**Cause.** A client of a release before 0.4 is refused in words, for 64 frames on each connection, before its card has a queue.

**Fix.** All such answers take turns, and each is followed by a rest of 19 times its length, up to 100 ms.

**Tests.** `TestOldClientsTogetherGetATwentiethOfAPeersTime`, and `TestAnOldClientWaitsForItsTurn`, since the first passes if no answer takes a turn.

**Cost.** During such a flood another old client may time out, where it would have been told to upgrade.

**Since [the stop for rules 8](../one-stop.md),** old clients are no longer answered, and the tests went.
