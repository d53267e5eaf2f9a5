# CL22: far from the ring, one cut left watches and `Changes` at one key a page for good

**Found by** a tester of the clients, on real peers. No release had this.

**Showed.** With a timeout of 1 s and a round trip of 300 ms, a group's watch had not caught up 75 s after a cut of 15 s.

**Cause.** Pages grew only after one that took under a quarter of the timeout, which the round trip alone exceeded.

**Fix.** They also grow after eight full pages that came in time. A higher threshold would only have moved the bug to a longer round trip.

**Test.** `TestPagesGrowAgainAfterACutThoughTheRingIsFar` failed before. In the tester's case the watch now catches up.

**Cost.** So far away, pages take 72 reads to regain their full size. On a slow line, a long download now and then tries a page that is too large, and loses a timeout. A caller of `Changes` sees that as `unavailable`.
