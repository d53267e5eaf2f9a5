# P3: a nearly full ring stopped for half a minute at a time

**Open.** On a nearly full disk a peer serves nothing, reads included, for the seconds in which its store takes room back.

**Concerns** volunteers.

**How it showed.** On ext4, reads got no answer for up to 24 s while one client overwrote large values.

**Cause.** The store compacts on the event loop, and the compaction met a slow ENOSPC for each 64 KiB that the ballast gave up.

**Fix.** What the ballast gives up doubles while the need goes on, up to a sixteenth of itself or 2 MiB. If 8 MiB of what it gave up has gone without the store writing it, another program is taking it, and the amount stays at 64 KiB for ten minutes.

**Test.** `internal/peer/ballast_test.go`, and the case `overwrite` of ringstress.

**Cost.** The loop still waits for the compaction itself, which takes seconds. While another program is taking every free byte, the old stalls come back, and it gets about 10 MiB of the ballast before that is noticed. On a model disk whose free room was taken after every write, a new store lasted 34 to 44 overwrites of 500 kB, against 44 to 59 before. The stalls came in ordinary use, so the fix stays.

**Open.** That wait. `TestAWriteDoesNotWaitForTablesOnANearlyFullDisk` shows it. It is what keeps writes from outrunning the room that compactions give back. To serve reads meanwhile, the store would have to
tell its owner to stop taking blocks, which `kv.Disk` cannot. No second attempt was made after the one below.

**What failed.** The first fix doubled without looking for theft, and compacted beside the loop while writes went on into a quarter of the working room. Under load, `TestARingThatAnAppHasFilledServesOverwritesReadsAndDeletes` then lost a peer to ENOSPC beside a program that filled the disk. The new test shows that such a program could drain the ballast. Whether the overlapping compaction also played a part was not settled, so it was taken out. Taking 512 KiB for a theft brought the stalls back on ext4, which is slow to count freed room.
