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
