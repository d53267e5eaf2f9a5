# CK4: a failed first start hides a reboot

A peer's first start on this release followed a reboot, and failed while it opened its store. The next start then did not doubt its disk.

**Found by** a developer who tried to break [CK3](CK3-an-upgrade-from-0.1-passed-for-a-reboot.md)'s fix. It is there without that fix too. It was shown on a store that version 0.1 wrote, and not on a ring. By reading, a store of 0.2 to 0.4 has it if the start fails after it has written the mark.

**Cause.** [FJ2](FJ2-an-upgrade-passed-for-a-power-cut.md)'s fix took a recent `data.synced` for proof that the earlier release ran since the boot. But this release made or wrote that file before it stored its doubt.

**Fix.** Only a mark that an earlier release left counts as that proof. This release's are empty, or are longer by a history's id, which is now the first thing that it writes there. `--moved` was missed: [CR21](CR21-moved-hid-a-reboot.md).

**Tests.** `TestAFailedFirstStartDoesNotHideAReboot` for a store of 0.1, and `TestNoFailureOfTheFirstStartHidesAReboot`, which fails each write to a mark of 0.4 in turn. Both failed before.

**Cost.** One more sync at a store's first start. If that start fails with no reboot, the next may doubt a sound disk, and waits as after a reboot.

**Not taken.** Making the witness's file before the mark is touched. A new container has a new `/dev/shm`, so that file would be gone by the second start.
