# FB3: the Redis gateway refuses the end of a long pipeline

**Open.** Unless the gateway is given `--timeout`, the end of a pipeline that takes over 2 s gets `UNAVAILABLE`, as with `redis-cli --pipe`. Nothing of that part is applied.

**Concerns** apps.

**Found by** a tester of [KN2](KN2-stock-client-added-twice.md)'s fix, which caused it.

**Cause.** The gateway cannot tell a client that waits from one that would send the whole pipeline again. The fix stays, since applying writes twice is worse.

**Test.** `TestAMassLoadFromAnUnnamedClientIsStored`, marked.
