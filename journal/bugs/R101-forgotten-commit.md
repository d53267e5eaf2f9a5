# R101: a holder that crashed forgot that its last block was committed

**Showed.** In an idle arc, a holder was killed seconds after a write. It started with that block only certified. When the other homes had been restored, it took their history for an ordinary change of term, and followed it.

**Cause.** A commit was written and not synced. Only the next vote synced it, and a standby casts none.

**Fix.** 50 ms after it commits a block with entries, a holder syncs, unless it has voted since.

**Tests.** `TestAHolderThatCrashesKnowsWhatItHadCommitted`. The tests of [R32](R32-backups-of-an-earlier-epoch.md) kill their voter again, where they had stopped it cleanly.

**Cost.** One more sync for each holder when an arc falls idle, and one for each batch that a standby is fed. No answer waits for it.

**What has no fix.** A voter that crashes before the commit reaches its disk has the same disk as one whose block never got its second certificate. In that run a later term may rightly leave the block out, and
the voter must follow. So for about 150 ms after a write, it is no holder of that write in the sense of [K3](K3-old-disks.md).
