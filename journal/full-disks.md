# One budget for a peer's disk

**Problem.** Four peers on 400 MiB disks took 1 MiB values until `full`, and then the same keys again. All exited with ENOSPC. `full` refuses only growth, an
overwritten value keeps its room until a compaction meets it, and nothing tied the rate of writes to that. The ballast was shed as soon as free space fell
below the working room, which is the normal state of a full peer, so it was gone before it was needed.

| Option | Why not, or what it gives |
|---|---|
| Refuse overwrites when full | An app could then not even shrink a value |
| Refuse Pebble's tables room, to keep some for its log | Then it cannot compact, which is the only way to get room back |
| Reclaim in the background alone | Nothing keeps writes from outrunning it, which is the fault |
| Purge whenever the disk is nearly full | Rewrites the store for ever: 86 GB a day even at 1 MB/s. Kept only for when a fifth of the store is waste |
| A write that finds the working room dented waits for a flush and compactions | **Chosen.** It blocks the peer's loop, which costs time and only on a full disk |

Snapshots for copies pin old values, and no compaction frees those. If the store cannot get three quarters of its room back, the peer drops them, and its spare copies.

**The ballast is now the working room**, not a second one beside it, which halves what a peer keeps from the ring. A write that meets ENOSPC shortens it by 64 KiB
and tries again, and each deleted file's room is taken back at once, so a program that takes all free space gets little of it. Pebble's own `OnDiskFull` retries only once.
A pool of files that are never deleted would deny such a program everything, at the price of a file system of our own.

**Wrong guesses.** The first ballast was files of 2 MiB, since Pebble's file system cannot shorten one. Tables are that size too, so the room of most deleted ones was too small to take back,
and on a busy machine the other program had it all within the test. Dropping the ballast at each start and making it again was simpler. It hands the whole of it to that program.

**Result.** On real 400 MiB file systems, `full` came after 142 values, since recent blocks hold each value a second time. The ring then served two rounds of overwrites, a kill of every
peer, and reads and deletes beside a program that took any free space every 100 ms, through another kill. It took new keys again once that program's file was gone.

## Refused writes take room too

That test filled its disks through the ring, so its ballast had grown with the store. When another program filled the disks of a *young* ring, four refused puts of
900 kB ended three peers of seven. A refusal is certified, so its value sits in a block, and an arc keeps up to 32 MiB of those. The ballast had 10 MiB, and the
compaction that was meant to make room took the last of it.

| Option | Why not, or what it gives |
|---|---|
| Refuse before the block | A full arc takes overwrites, so only running the write can tell, and one voter's refusal is not final |
| A ballast for the whole block log and its compaction | About 80 MiB for each arc of every idle peer |
| Prune blocks when little room is left, with a ballast of 40 MiB | Under 30 refused transactions of 1 and 4 MiB it fell to 2 MiB, and a peer died in one run of two before pruning took both segments |
| The same with 64 MiB | **Chosen.** It never fell below 12 MiB in three runs. A holder that lags then needs a copy |

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

The store needs working room to flush and compact: 160 MiB more than `--memory`, or half of a smaller disk. The peer never offers that
to the ring. When overwritten values reach into it, writes wait while the store takes their room back. Reads go on, unless those writes pass half of `--memory` or the peer needs a snapshot. With under 64 MiB left,
the peer also drops its recent blocks, so that refused writes cannot use up the rest. Those of ended epochs go sooner, once the next cohort works. The recent blocks of all arcs take at most 32 MiB, or a quarter of the room if that is more.

On Linux the peer also holds its working room in `data/ballast`, so that other programs cannot take it, and gives that up as it needs to. If `data/` is on another disk, the home has 8 MiB in `data.ballast`.
A refusal there also shows it a quota that `df` does not. Where the file system sets no room aside, as on ZFS, the peer fills that file.
Snapshots keep whatever the store deletes, so leave `data/` out of them. On btrfs and XFS, ballast that a snapshot shares counts as no room. ZFS cannot say.

| Room left, with the ballast | The peer |
|---|---|
| under 32 MiB | takes no large block that may grow an arc, and no large piece of a copy |
| under 4 MiB | takes no block with writes. On a disk under 128 MiB, both limits fall to as little as half |
| under 2 MiB | gives up a compaction, and tries it again later |
| none | waits, as on a disk that hangs, and goes on when there is room. So does a start. On a phone the peer stops after 30 s, and tells the app |

| The file system | Commands and peers |
|---|---|
| lacks locks, or a sync of files | peers refuse, and stewards' commands need locks. `export` carries on, and without locks cannot resume |
