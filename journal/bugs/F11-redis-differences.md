# F11: an emptied list existed, and one bad key stopped an `EXEC`

**How it showed.** `EXISTS` gave 1 for a list that another front had emptied. `GET ""` inside `MULTI` gave one `INVALID` for everything.

**Cause.** The draft took the ring's empty list as it was, and keys were checked only by the client, all together.

**Fix.** An empty list is absent in the draft. Keys and values are checked as a command is parsed, which gives `EXECABORT`.

**Test.** `gateway/redis/keys_test.go`.

**Cost.** None.

**What failed.** Nothing else was tried.
