# Keeping copies that have lost their place

## The problem

In the model of seats (`experiments/seats`), over 80% of everyday copying was of data that the same peer had deleted, two hours after losing
its place. Keeping such copies takes a week's copying from 0.94 GB for each peer a day to 0.25, before any change in who is asked to copy.

Two things stood in the way. A copy that is kept for ever keeps deleted values for ever. And every return, however small its difference,
had nine voters read and hash the whole arc.

## When a spare catches up

The first plan was a timer of four hours. But a value leaves the files only at the store's next purge, and 1 + 4 + 12 hours is over the promised 16.
Catching up more often moves the same changes, and pays each time for a manifest and for 4 bytes of digest a record. So a spare catches up only when it matters, just before
a purge, and the purge waits. The wait is counted in running time and kept on the disk: by the wall clock, a phone that came back after a night would erase everything at once, and
by the process's clock restarts would put the purge off for ever.

Voters must know a spare's owner from a stranger. A proof of its old seat would be a lineage of up to 800 kB. Admitting the nearest peers by position would
let in some that never held the arc. Each holder already archives an ended epoch, so it keeps that epoch's members for 30 days. Voters that came later do not know them, and
once f or fewer do, the spare is erased.

## Keeping hashes up to date

At the target an arc of 1.2 GB takes about 6 writes a second, and someone returns or catches up about every 20 minutes. These were worked out for writes spread evenly, which is the worst case:

| Way | A voter reads | Against it |
|---|---|---|
| Hash everything | 100% | |
| Remember each 256 KiB bucket's hash | about 80% | 7,000 writes touch most of 4,600 buckets |
| An additive hash of records | two lookups a write | New cryptography in the path of every write, and each lookup reads a table's block, which is about a leaf |
| Remember leaves of 16 KiB | 13%, measured | 8 MB of memory a GB |

Leaves were built. Buckets used to end after so many bytes, so one insert moved every later boundary; leaves end where a key's checksum says. Writes are noted by kind and
position, so a hot key costs one entry however many request ids it gathers. The price is that an append dirties all of its group.

The index is in memory only. On disk it would double the writes, and would have to be trusted after the very faults that scrubbing looks for.
