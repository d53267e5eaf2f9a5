# P3: a nearly full ring stopped for half a minute at a time

**Fixed.** On a nearly full disk a peer served nothing, reads included, for the seconds in which its store took room back.

**Concerns** volunteers.

**How it showed.** On ext4, reads got no answer for up to 24 s while one client overwrote large values.

**Cause.** The store compacts on the event loop, and the compaction met a slow ENOSPC for each 64 KiB that the ballast gave up.

**Fix.** What the ballast gives up doubles while the need goes on, up to a sixteenth of itself or 2 MiB. If 8 MiB of what it gave up has gone without the store writing it, another program is taking it, and the amount stays at 64 KiB for ten minutes.

**Test.** `internal/peer/ballast_test.go`, and the case `overwrite` of ringstress.

**Cost.** While another program is taking every free byte, the old stalls come back, and it gets about 10 MiB of the ballast before that is noticed. On a model disk whose free room was taken after every write, a new store lasted 34 to 44 overwrites of 500 kB, against 44 to 59 before. The stalls came in ordinary use, so the fix stays.

**Fix of the wait itself.** The compaction now runs beside the loop, and writes wait for it in memory, where reads see them (`store/backlog.go`). Their syncs wait behind them, so the peer signs no block meanwhile.
The disk is asked for the same things in the same order as before, so writes cannot outrun the compaction. Telling the owner to stop taking blocks was the other way, and would have touched every writer.
Tests: `TestAWriteDoesNotWaitForTablesOnANearlyFullDisk`, `TestWritesThatWaitForRoomAreReadAtOnceAndSyncedInTheirTurn`.

**Limit.** The loop still waits if those writes pass half of the store's memory, since they must go somewhere. They are held twice, so that can double it for some seconds. It also waits if it opens a snapshot or begins a purge just then, since those must cover every write.

**What failed.** The first fix doubled without looking for theft, and compacted beside the loop while writes went on into a quarter of the working room. Under load, `TestARingThatAnAppHasFilledServesOverwritesReadsAndDeletes` then lost a peer to ENOSPC beside a program that filled the disk. The new test shows that such a program could drain the ballast. Whether the overlapping compaction also played a part was not settled, so it was taken out. Taking 512 KiB for a theft brought the stalls back on ext4, which is slow to count freed room.
