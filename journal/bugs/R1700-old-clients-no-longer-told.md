# R1700: old clients were no longer told that they are too old

**Fixed, with a limit.** Real builds of 0.1, 0.2 and 0.3 said `unavailable` on an upgraded ring, though they had once been [refused in words](../one-set-of-rules.md#telling-old-programs).

**Concerns** apps.

**Cause.** The answers were made with today's types. `Located` then gained two fields, so no old client could read it, and `Query` gained one, so no peer could read an old get.
The test made its old messages from the same types, and so changed with them.

**Fix.** `transport/old_records.go` reads and writes those records field by field, and hashes each request's own bytes. It also shows the anchor once without the later checkpoints, which an old client may be unable to check.

**Test.** `TestAnOldClientIsRefusedInWords`, now with bytes and hashes that each of the three releases made.

**Limit.** An old client that starts afresh says only `unavailable` once a checkpoint that it cannot check has moved its arc's anchor. It prints a refusal only from voters that it can prove.

**Since [the stop for rules 8](../one-stop.md),** clients before 0.4 are no longer told, and the test went.
