# F7: `LRANGE` and `LREM` never succeeded beside appends

**How it showed.** One append in each trip to the ring stopped both, and the error blamed the ring.

**Cause.** Both needed the list's version to stand still.

**Fix.** Pages are joined by the list's mark (L9). A lone `LREM` with a positive count that found its items removes them on the condition that the mark stands, not the version. An error after conflicts now names them.

**Test.** `gateway/redis/lists_test.go`.

**Cost.** `LREM` with a count below 1, or inside `MULTI`, still needs an instant with no append.

**What failed.** Removing by id with no condition would delete an item that had just been replaced.
