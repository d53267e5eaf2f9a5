# CP3: an arc that has run out of standbys refills no faster than any other

**Open.** Where holders go faster than they are refilled, as among phones, an arc runs out of standbys.

**In full.** Where holders go faster than a trickle replaces them, as in a ring of mostly phones, an arc can run out of standbys. Its next lost voter's seat then waits for a copy. Nothing is lost.

**Concerns** stewards.

**Shows.** `phones` with `--load 0.05` answered every write and settled, but ended with all 32 arcs short of holders. One peer was seated while it was still copying.
Its copy had taken 21 minutes, mostly before that, which breaks `seated_copies`.

**Cause.** A [trickle](../trickle.md) does not look at how few standbys an arc has. Its receivers also take turns, so none ends early.

**Test.** `TestAnArcThatHasLostEveryStandbySoonHasOneAgain` is marked.
