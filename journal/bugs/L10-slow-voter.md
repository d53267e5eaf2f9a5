# L10: a voter on a slow line was sent the same blocks many times over

**Showed.** A voter with 3 Mbit/s missed 8 MB. In its first 10 s back the others queued 24 MB of chains for it, and it was current after about 90 s and 37 MB.

**Cause.** Every answer to a `Fetch` was up to 2 MiB, which took longer than the wait for it, so the fetcher asked others from the same height. And each answer that did come woke the parked
proposals, which asked the coordinator for the next blocks twice before the fetcher asked once. Last, the voters pruned a burst after 20 s, before such a link could have fetched it.

**Fix.** A `Fetch` says how much it wants: 64 KiB at first, doubled after a quick answer and halved after a slow or missing one. The next request goes out before anything is woken.
A restart no longer has its probe spread again once those behind NAT have all answered. A burst is kept for a minute.

**Tests.** `TestASlowVoterFetchesWhatItMissedOnce`, `TestAHolderAsksForAsMuchAsComesInGoodTime`.

**Cost.** A burst's blocks, at most 32 MiB an arc as before, stay on the disk three times as long. On a fast link, five more round trips in an epoch's first long catch-up. `Fetch` has a new last field, sent only under rules 5.

**What failed.** With smaller answers alone it still received 13 to 20 MB, since it went on to take a copy. Now it takes none, and receives 11 to 15 MB on six seeds, headers and resends included.
One block that is larger than the link can carry in 3 s is still asked for more than once.
