# T4: a lying coordinator kept a dead client's keys locked

**How it showed.** The account could not be read after 30 minutes.

**Cause.** Only the coordinator ran a finisher.

**Fix.** Every voter runs one. The others wait 20 s and 5 s more for each seat, and try a job for two turns. They also get expired votes forgotten that the coordinator has left for three hours.

**Tests.** `TestOneCoordinatorCannotKeepADeadClientsKeysLocked`.

**Cost.** Each voter notes the arc's intents, and reads its memos about once an hour. While another arc is out, every voter asks it now and then.
