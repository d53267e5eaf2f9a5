# R480: a voter that lacks a parcel stayed behind until it had asked every other voter

**Found by** the promise check. It was as old as parcels. Nothing was lost, but the arc had one voter fewer meanwhile.

**How it showed.** The promise check's `pauses` failed `settles_in_60s` at b38b735, 7534f7d and 54c3343: a voter was not current for 6 s in the quiet. That trial writes some values of 100 kB.
In the last of those runs the fetcher logged each step. The voter was not sent a large block's proposal, and three sources in turn gave it nothing that it could use.

**Cause.** A coordinator leaves a voter that lacks a block's parcel to fetch the block. The source leaves the parcel out too, if the voter has spoken of any other parcel.
The voter drops that answer and says that it has none, so that the next try is whole. But that try came after two to four timeouts, and went to the next source, which did the same.

**Fix.** A voter that is behind asks the same source again at once. The patch is the checker's own, which therefore had another tester.

**Test.** In `TestAVoterThatMissedAParcelGetsItsBlockSoon` one of 7 voters misses an offer, and was behind for 9.4 s, or 32 s with 19 voters. It is now 0.9 s with either.

**Cost.** One small request for each such answer.
