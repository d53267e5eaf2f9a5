# R660: an app could stop peers by filling btrfs, ZFS or a quota (also J25)

**Open.** On ZFS with snapshots, apps' writes can fill the disk without being told `full`. The peer then waits until you free room.

**In full.** Where snapshots on ZFS keep what a peer deletes, an app's writes can use up its disk without being told `full`. The peer then waits, and serves nothing, until its owner frees room. Two such voters of four stop their arc.

**Concerns** volunteers.

**Fixed in part.** Peers exited with "no space left on device" or "disk quota exceeded", where the app should have been told `full`. They then exited at each start.

**Cause and fix.** Seven [assumptions about room](../room-on-other-file-systems.md) held only on ext4.

**Tests.** `internal/store/room_linux_test.go`, on a model of each file system, and the start on a full disk in `TestAPeerRunsOnSharesAndInContainersOrSaysWhatToDo`.

**Hidden quotas.** Where no room can be set aside, as under ZFS's `userquota` or on NFS 3, the store met a quota only with its own writes. The ballast is now filled with noise there, and synced every 2 MiB, so it meets the quota first.
That costs writing up to 180 MB once. `TestAStoreSaysThatItIsFullInTimeUnderAQuotaThatItCannotSee` shows it on a model. No ZFS or NFS was run.

**Snapshots.** A snapshot keeps the ballast too, so the store counted on room that it could not get back. It now asks the file system which part is shared (`FIEMAP`), counts that as none, and adds nothing to it: `TestAStoreRefusesBlocksBeforeSnapshotsEndItsDisk`.
That costs a dozen such calls a second while the store is asked for its room, and up to 180 MB of the room that a peer on such a disk offers.

**Where the room goes all the same.** ZFS cannot say what is shared, so `TestAStoreRefusesBlocksBeforeSnapshotsThatItCannotSeeEndItsDisk` is marked. Another program inside the same btrfs quota can take the whole ballast, which can only be given up at once (J25). The peer then [waits for room](FK2-a-copy-took-a-full-disks-last-room.md), and no longer exits.
It is absent meanwhile, since it cannot store a vote. J25 was not run again under a real quota.
