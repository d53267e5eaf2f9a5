# J20: a backup device can hold its app's writes back

**Open.** A thief with a `--backup` device's file can hold the app's writes back for 30 s in every 10 minutes, until it is revoked.

**In full.** Whoever has a file from `device --backup` can hold each arc's writes back for 30 s in every 10 minutes, keep other backup devices from taking snapshots, and move its quota between arcs, until the stewards revoke it.

**Concerns** security.

**Found by** a review, by reading.

**Cause.** A snapshot holds writes for up to 30 s, and nothing kept the next hold from beginning before the last had ended. So it could stop them for good.

**Done.** Under rules 7, an app's read-only devices have 30 s of credit in each arc, which comes back 20 times more slowly than it is used (`txn/pin_credit.go`).
Nor does such a device end the oldest snapshot when an arc has four. It goes without one.

**Cost.** A thief can use up the credit of the app's other backup devices. The app's own file needs none. Four exports that were killed keep such devices from a snapshot for up to 90 minutes.

**Why no more.** A hold that is too short to fail a write is also too short to reach every arc of a large ring.

**Tests.** `TestABackupDeviceCannotHoldItsAppsWritesBackForGood` and `TestABackupDeviceEndsNoOtherSnapshot` failed before. `TestABackupDevicesHoldsAreRationed` has the bound, and `TestABackupDeviceHoldsNoWritePastItsTimeout` what is left.
