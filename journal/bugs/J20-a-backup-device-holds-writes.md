# J20: a backup device can hold its app's writes back

**Open.** Whoever has a file from `device --backup` can hold its app's writes back, and move its quota between arcs, until the stewards revoke it.

**Concerns** security.

**Found by** a review, by reading.

**Cause.** A snapshot holds writes for up to 30 s, and nothing keeps the next hold from beginning before the last has ended.

**Test.** `TestABackupDeviceCannotHoldItsAppsWritesBackForGood`.

**To try.** Have arcs remember when such a device's last hold ended, and take no other for several times as long as it lasted. That changes what voters compute, and has not been tried.
