# R660: an app could stop peers by filling btrfs, ZFS or a quota

**Open.** An app's writes can make a peer exit where the file system's snapshots keep what it deletes, or where another file has filled its disk and its arc goes on growing. It then exits at each start, and two such voters of four stop their arc.

**Concerns** volunteers.

**Fixed in part.** Peers exited with "no space left on device" or "disk quota exceeded", where the app should have been told `full`.

**Cause and fix.** Seven [assumptions about room](../room-on-other-file-systems.md) held only on ext4.

**Tests.** `internal/store/room_linux_test.go`, on a model of each file system, and the start on a full disk in `TestAPeerRunsOnSharesAndInContainersOrSaysWhatToDo`.

**Hidden quotas.** Where no room can be set aside, as under ZFS's `userquota` or on NFS 3, the store met a quota only with its own writes. The ballast is now filled with noise there, and synced every 2 MiB, so it meets the quota first.
That costs writing up to 180 MB once. `TestAStoreSaysThatItIsFullInTimeUnderAQuotaThatItCannotSee` shows it on a model. No ZFS or NFS was run.

**What is left.** A snapshot keeps the ballast too, so the store counts on room that it cannot get back. [Refusing blocks near the disk's end](CR7b-blocks-past-the-disks-end.md) was tried on that case, and comes too late for the same reason.
`TestAStoreRefusesBlocksBeforeSnapshotsEndItsDisk` is marked. To try: on file systems that have snapshots, count the ballast as no room. Another program can also take all of the room inside the same btrfs quota, where the ballast can only be given up whole (J25).

**One full voter (FK2).** A tester of CR7b's fix filled one voter's disk with another file, and went on writing. That voter refused blocks, and still exited, in 5 runs of 5. By reading, the limit counts nothing that is yet to be flushed or compacted, and the copy that follows never asks it.
To try: mend both. This case has no marked test of its own.
