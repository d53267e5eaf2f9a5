# R161: at 80 kbit/s a newcomer's copy never ended

**How it showed.** A newcomer gave its copy up every few minutes, and was not seated in an hour. Where the holders' uplinks were that slow, no write was saved meanwhile.

**Causes.**

1. Voters stopped inviting a copier after twice the time that 100 KiB/s needs. Two minutes later it dropped the arc, and began again when it was next invited.
2. The receiver blamed its holders for anything under 100 KiB/s. It asked others for the same buckets, and each new attempt threw away the pieces that were still on their way.
3. The link's pacer never went under 64 kB/s, six times such a line. The line dropped most packets, votes among them.

**Fix.** A late peer that is copying stays invited for 15 minutes and a second for each 2 KiB; it is still passed over as early as before.
After a stall the receiver halves its first window, allows for 4 KiB/s, and widens the window only for pieces that come promptly. The pacer's floor is 4 kB/s.

**Tests.** `TestACopyAt80KbitIsNeverGivenUpAndEnds`, `TestACopyLeavesRoomForVotesOnAnUplinkOf80Kbit`. In the simulator 10 MB took 20 minutes over the newcomer's own 80 kbit/s, which needs 17, and 46 minutes from holders with such uplinks.

**Cost.** A liar that says that it is copying is served for longer at a stretch, at the lowest priority. A pacer that has followed such a line down takes about 25 s to come up again, where it took 5.

**Left.** The first stalls waste about 5 MB. Where every voter has 80 kbit/s, a sixth of the writes timed out during that copy, since each pacer begins at 1 MB/s and takes about a minute to come down.
