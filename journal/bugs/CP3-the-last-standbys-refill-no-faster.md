# CP3: an arc that has run out of standbys refilled no faster than any other

**Fixed.** Where holders went faster than a trickle replaced them, as in a ring of mostly phones, an arc could be without a standby for half an hour. Its next lost voter's seat then waited for a copy.

**Concerns** stewards.

**Showed.** `phones` with `--load 0.05` answered every write and settled, but ended with all 32 arcs short of holders. One peer was seated while it was still copying.
Its copy had taken 21 minutes, mostly before that, which breaks `seated_copies`.

**Cause.** A [trickle](../trickle.md) did not look at how few standbys an arc has. Its receivers also take turns, so none ends early.

**Fix.** An arc that has had standbys, and has none that answers, serves one newcomer's copy as if a seat waited for it. The others still trickle.

**Cost.** That copy slows writes as [a seat's does](RV2-a-seats-copy-slows-writes.md). A young arc's first standby still trickles: hurrying it took a write p99 from 246 to 301 ms. `phones` was not run again.

**Test.** `TestAnArcThatHasLostEveryStandbySoonHasOneAgain`.
