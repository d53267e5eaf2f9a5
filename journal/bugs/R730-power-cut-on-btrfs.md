# R730: on btrfs, a power cut could make a home look copied

**Open.** On older kernels, a power cut can make a home look copied if it lies in a container's own layer on btrfs. Use a volume.

**In full.** On older kernels, a power cut can make a home look copied if it lies in a container's own layer on btrfs. More than f such voters stop their arc until the stewards recover it. A home in a volume is safe.

**Concerns** volunteers.

**Found by** reading [K3](K3-old-disks.md)'s fix beside the kernel's source. Outside containers it was fixed before any release. One cut at more than f such voters would have stopped their arc until the stewards recovered it.

**Cause.** btrfs syncs a file through a log, and `fill_inode_item` in `fs/btrfs/tree-log.c` left the birth time out of it until the change "btrfs: populate otime when logging an inode item".
A file that is younger than the last commit, by default up to 30 s, so comes back with another. A busy peer makes its mark anew every minute.

**Fix.** On btrfs the birth is the inode's number, which the log keeps. A deleted file's number can come again only after a remount, so a restore goes unnoticed only by a coincidence at each voter.

**Not taken.** `syncfs` after each renewal would keep the time, but would hold up votes for everything else that the machine has written.

**Tests.** `TestAPowerCutOnBtrfsFeignsNoCopy`, on made-up answers of `statx`. An overlay does not say what lies under it, so a home in a container's own layer on btrfs can still raise this alarm. A volume cannot.

**Still open.** `TestAPowerCutOnBtrfsFeignsNoCopyInAContainersLayer`, marked, has the same made-up answers. Linux 7.3 has the kernel's fix: a young file in an overlay on btrfs kept its birth time when the log was replayed from an image of the running disk. No older kernel was run.
Using no birth on overlays, or the inode's number, would end the alarm. But either would miss restored homes there, which loses writes.
