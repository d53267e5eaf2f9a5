# CK4: a failed first start hides a reboot

**Open.** If a peer's first start on this release follows a reboot, and fails while it opens its store, the next start does not doubt its disk. If most of an arc's voters do so on disks that went back to snapshots, the arc may not wait for the holder of newer writes, and may lose them.

**Concerns** saved data.

**Found by** a developer who tried to break [CK3](CK3-an-upgrade-from-0.1-passed-for-a-reboot.md)'s fix. It is there without that fix too. It was shown on a store that version 0.1 wrote, and not on a ring. By reading, a store of 0.2 to 0.4 has it if the start fails after it has written the mark.

**Cause.** [FJ2](FJ2-an-upgrade-passed-for-a-power-cut.md)'s fix takes a recent `data.synced` for proof that the earlier release ran since the boot. But this release makes or writes that file before it stores its doubt.

**Test.** `TestAFailedFirstStartDoesNotHideAReboot` is marked.

**Not tried.** A start that finds no such proof could make the witness's file, with an id that no store has, before it touches the mark. The next start would then disagree with it.
