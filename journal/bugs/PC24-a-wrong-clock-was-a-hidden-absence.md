# PC24: a voter whose clock was far out kept its seat unseen

**Open.** A voter whose clock is 30 s to 5 minutes slow keeps a seat in which it cannot vote. It warns.

**In full.** A voter whose clock is 30 s to 5 minutes slow warns, but keeps a seat in which it cannot vote. Its arc bears one absence fewer. Nothing is lost.

**Concerns** volunteers.

**Found by** the tester who checked the promises, on real peers.

**Showed.** One voter of 4 was 10 minutes fast. It had no warning, `/healthz` gave 200, and `health` called the arc healthy. When another voter died the arc stopped for good, with two standbys ready.

**Cause.** The voter refused every block for its time, but followed the commits and answered placement. So it was neither absent nor unwilling, and used up one of f.

**Fix.** A peer [compares its clock with its voters'](../comparing-clocks.md), and declines an arc as one with no room for it does. It warns, `/healthz` gives 503, and `health` counts it as down while it keeps a seat.

**Test.** `TestAVoterWithAWrongClockIsRelieved` failed before, for four errors, in a busy arc and an idle one. Beside it are tests of a wrong coordinator, a restart, a voter that nobody can relieve, and clocks that move together.

**Cost.** A peer that is over 5 minutes out loses its places. Each holder of an idle arc asks each voter once an hour.

**What failed.** A peer that declined at once lost its place when all clocks were set within 6 s. It now waits 15 s.

**Left.** Relief takes up to about a minute. A death within that time still stops an arc of 4 until the clock is put right, though the peer then warns. A peer that has declined because most voters were wrong can take 5 minutes to notice that they are right again.

The fix first declined at 30 s slow too. That caused [FN3](FN3-sound-peers-decline-fast-voters.md), so it was undone, and the tests' cases of 2 minutes are marked.

In the simulator, an arc of four with a voter that was 2 minutes slow served 2.4 s after another's death, if that voter accepted connections and so could coordinate. If it did not, the arc stayed out.
