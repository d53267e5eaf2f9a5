# R660: an app could stop peers by filling btrfs, ZFS or a quota

**Open.** An app's writes can make a peer exit under a quota that `df` does not show, or where snapshots keep what it deletes.

**Concerns** volunteers.

**Fixed in part.** Peers exited with "no space left on device" or "disk quota exceeded", where the app should have been told `full`.

**Cause and fix.** Seven [assumptions about room](../room-on-other-file-systems.md) held only on ext4.

**Tests.** `internal/store/room_linux_test.go`, on a model of each file system, and the start on a full disk in `TestAPeerRunsOnSharesAndInContainersOrSaysWhatToDo`.

**What is left.** An app's writes can still make a peer run out of room, and exit, where snapshots keep what it deletes, where a quota that `df` does not show is lower than its capacity and no room can be set aside (ZFS's `userquota`, or NFS 3), or where a share reports a full disk
only at a sync. It cannot free the first, see the second or repeat the third. Another program can also take all of its room on ZFS, or inside the same btrfs quota, where the ballast can only be given up whole.
`TestAStoreSaysThatItIsFullInTimeUnderAQuotaThatItCannotSee` is marked. To try: reopen the store for reads, say `full`, and lower the budget to what fitted.
