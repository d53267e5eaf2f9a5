# CR21: `--moved` at the first start on this release hid a reboot

**Found by** a tester of the core, on real processes. It needs `--moved` on old disks, which the manual forbids. No release had it.

**Showed.** Three of four voters went back to snapshots from version 0.4, rebooted, and started on this release with `--moved`. They waited for nobody, and served a stale value.

**Cause.** A mark that an earlier release wrote since the boot spares a store its doubt. `AcceptCopy` wrote to such a mark before the store looked at its time. [CK4](CK4-a-failed-first-start-hides-a-reboot.md)'s fix had missed this writer.

**Fix.** If the mark is from before the boot, `AcceptCopy` first makes it as long as this release's, as the store's own first write does.

**Test.** `TestAcceptingACopyNeitherHidesNorFeignsAReboot` failed before.

**Cost.** One more sync, once. A home that is moved and upgraded after a reboot waits as any other does.
