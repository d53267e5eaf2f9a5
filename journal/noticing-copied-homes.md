# Noticing copied homes

A voter whose home comes from a backup has forgotten what it signed, and looked like one that had lost power ([K3](bugs/K3-old-disks.md)). With all four homes of a real ring restored, a new client read the old value.

## The choice

`data.synced` holds its own file's *birth*. A mark that holds another is a copy, and its peer starts as one that has lost synced writes, a path that existed already. The four restored peers now refuse until `recover --accept-loss`, and one alone catches up and votes.

| Sign of a copy | Verdict |
|---|---|
| Birth time | Taken on Linux, where no tool can set it, but [not on btrfs](bugs/R730-power-cut-on-btrfs.md) |
| Inode number | ext4 gives a deleted file's to the next, so alone it missed restores in a trial. Added to the time on macOS, iOS, FreeBSD and NetBSD, where tools can set that |
| NTFS's file id | Taken on Windows. There a renamed file takes on the creation time of the one that it replaces, which would raise a false alarm at each start |
| Change time | `chown` and `chmod` move it, and service managers run those |
| A counter outside the home | Every peer would need a second folder, and one that lost it would look restored. Containers lose it at each start |

Only Linux on ext4 was run. The other systems' code is compiled, and follows what is known of their behaviour. Before version 11 Android kills an app that calls `statx`, so the peer calls it only if the kernel's name says 11 or later.

## False alarms

More than f of them at once stop an arc, so each source is shut out.

| Source | Answer |
|---|---|
| FAT, FUSE and network shares, whose times and ids can change | Only listed file systems count. On the others the mark holds no birth |
| Earlier releases' marks, and a torn write | A birth has its own checksum, and a mark without one accuses nobody |
| Founders' homes | The founding steps move them before `found`. Sparing any copy until the first start [let backups through](bugs/R732-founders-backup.md) |
| A crash while the mark is remade | The old mark and its draft are each synced with their own birth before the rename |
| An overlay's copy-up | The birth is read from a file that is open for writing, and so is copied up already. A home in an image that had run does count as a copy, as it should: each new container takes it back |
| A passing error | The start fails, and records nothing |
| A copy of `ringcohort dev`'s folder | It has the whole ring, so `dev` vouches for it |

One is left on purpose: a mark with a birth, on a system that now gives none, counts as a copy once. It most likely is one.

## Backups that are written over the old files

`cp -a` keeps the file that it writes to, and so its birth. The mark is therefore made anew at each start and stop. A first trial did only that, and missed a nightly backup that is put back after a crash.
Now a sync also renews a mark that is over a minute old, for one more small sync in each minute that has writes.

That left a backup from the last minute before the crash. On Linux, each sync now also renames an extended attribute of the mark after its number, and the higher of the two numbers counts.
`cp` leaves an attribute that the backup lacks. It is set after the sync that it tells of, so no power cut, `chown` or clock can make it too high. It takes 7 µs on ext4 (`BenchmarkMoveTrail`, on a busy machine), and no sync. No other file system was measured.

| Not taken | Why not |
|---|---|
| A change time later than the modification time | `cp -a` leaves that, and so does `chown`, even to the same owner |
| A modification time that the mark also holds | `cp -a` restores both, and a power cut can keep one alone |
| The number as an attribute's value | `cp -a` restores it |
| The number as a file's name | It would work on every system. But the file would vanish under most backups of a busy machine, and make them report failure |

## `--moved`

Nothing in a copy says whether it is the newest, so only its owner can. The flag counts only if the start before lacked it. A note in the home was the first idea, but the archive that was moved
has none, and restoring it with the flag still in the unit would count again. So there is a second note, in the user's configuration folder or else beside the home. If neither can be written the peer takes the move, and exits with a request to start it without the flag.

Refusing every start that has a spent flag would turn a slip into an outage at the next reboot, and would still miss a restore that came first. Requiring a clean or recent stop would refuse honest moves, as from a machine that died.
