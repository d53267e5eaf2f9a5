# R730: on btrfs, a power cut could make a home look copied

**Fixed.** It was found by reading [K3](K3-old-disks.md)'s fix beside the kernel's source, and was never released. One cut at more than f such voters would have stopped their arc until the stewards recovered it.

**Cause.** btrfs syncs a file through a log, and `fill_inode_item` in `fs/btrfs/tree-log.c` left the birth time out of it until the change "btrfs: populate otime when logging an inode item".
A file that is younger than the last commit, by default up to 30 s, so comes back with another. A busy peer makes its mark anew every minute.

**Fix.** On btrfs the birth is the inode's number, which the log keeps. A deleted file's number can come again only after a remount, so a restore goes unnoticed only by a coincidence at each voter.

**Not taken.** `syncfs` after each renewal would keep the time, but would hold up votes for everything else that the machine has written.

**Tests.** `TestAPowerCutOnBtrfsFeignsNoCopy`, on made-up answers of `statx`. No btrfs was run. An overlay does not say what lies under it, so a home in a container's own layer on btrfs can still raise this alarm. A volume cannot.
