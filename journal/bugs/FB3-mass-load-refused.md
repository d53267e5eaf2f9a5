# FB3: the Redis gateway refused the end of a long pipeline

**Fixed.** Of 30,000 `SET`s by `redis-cli --pipe`, over 20,000 got `UNAVAILABLE`.

**Found by** a tester of [KN2](KN2-stock-client-added-twice.md)'s fix, which caused it.

**Cause.** The gateway took every client that gave no name for go-redis, which sends a slow pipeline again.

**Fix.** go-redis opens with `hello` or `auth`, in small letters. A client that opens with `AUTH`, and names no library, has its timeout start again at each reply.

**Rejected.** `redis-cli` ends its load with an `ECHO`, but that of a large file arrives too late.

**Tests.** `TestAMassLoadFromAnUnnamedClientIsStored` and `TestAGoRedisThatGivesNoNameIsAnsweredWithinTheTimeout`.

**Cost.** An unnamed library that opened so, and resent a whole pipeline while its replies were still coming, would apply it twice. We know of none.
