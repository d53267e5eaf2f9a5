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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| Fault | What the peer does |
|---|---|
| A sync fails, or other I/O does on a disk that has room | sends no vote that waited for it, and exits with status 1 |
| A checksum fails, a table, a blob file or the manifest is damaged or missing, or one of the peer's own records does not decode | exits with status 1. The next start moves the store to `data/data.damaged/` and joins with an empty one; if it is found while opening the store, that start does so. `status` warns until it is erased, an hour or more later, when the peer's arcs are current or wait for room, and every arc that it may have held serves |
| A read fails, as from a bad sector or a checksum of btrfs | exits with status 1. The next start reads every file, and sets the store aside if one fails again. If that is `data.synced`, it counts only as lost writes |
| A sync or a read hangs | casts no votes, and is replaced as an absent voter. After 10 s `status` says so, and `/healthz` gives 503 |
| Its newest synced writes are gone: a log was deleted or cut, or `data/` came from a backup | notices at its next start. It keeps the older data, and does not vote until a super-majority of other voters has brought it up to date. A peer that was stopped cleanly needs no log |
| An old file cannot be deleted | warns in `status` that deleted values are not being erased, and tries again |
| A wrong value changes a block's results | sees that they differ from the certified ones, and mends the arc by a copy of what differs |
| A wrong value changes the answer to a read | sees that its answer differs from others', and scrubs the arc within 30 s |
| A wrong or missing record that nobody reads | finds it at the next scrub, and mends it the same way |
| The disk fills | says that it has no room, and carries on with reads, deletes and handoffs |

A peer does not vote in an arc while it mends it. A second damaged store goes inside the first, since either may be the one with the data. Files in `data/` that no store makes are left alone.
On a phone, only the peer stops, and not the app.

A peer notices lost writes by `data.synced` in its home, which has the number of its last synced write, and an id that the store draws whenever its numbers start again. That file also holds its own birth time or id, which no copy keeps,
so a copied or restored home counts as having lost writes, unless its owner says `peer --moved`. That works on the usual local file systems of Linux, Android 11, macOS, iOS, FreeBSD, NetBSD and Windows; only Linux is tested.

- a power cut in which the disk also loses the very end of the log
- a backup from before this release, or started with `--moved`, and the original of a moved home
- a backup from the last minute before a crash, written over the same files. On Linux that is noticed, unless their extended attributes are lost too

So a peer also notes each sync in a *witness*, a file that is only in the machine's memory: on Linux, under `$RUNTIME_DIRECTORY` or else `/dev/shm`. A user who logs in gets `/run/lock` or `/tmp` if it is in memory and open to her, since logging out empties her part of `/dev/shm`. A restart that agrees with it has lost nothing.
After any other, the voter waits for those who would know better. That is every start after a reboot or in a new container, and every start on a phone or another system.
The store keeps the ends of its last 64 runs. A disk that does not descend from the witnessed run, or left it before its last sync, is known to have gone back, wherever it is mounted.
Such a voter needs more than f seated voters, since f may have missed a saved write. With fewer, the arc waits until the stewards recover it.
