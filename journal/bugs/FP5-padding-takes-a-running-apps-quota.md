# FP5: an import's padding takes all free quota from a running app

If the quota cannot hold both an app's keys and the file's, `import --overwrite` or `--replace` can take all that is free for a moment. The app's own writes are then told `full`. Nothing is lost.

**Concerns** apps.

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), which caused it, on real peers, 3 times of 3.

**Shows.** One group's export was put back beside an app that never needed over 14 MB of its 20 MB. The import padded it to 19,999,999 bytes, and its puts got 507.

**Cause.** Where `secure` cannot hold the holders' room, it tries as much of it as the quota allows.

**Fix.** An import writes no padding. It [reserves its room in the voters](../holding-room.md), which takes none of the quota.

**Test.** `TestAnImportLeavesARunningAppItsQuota`.
