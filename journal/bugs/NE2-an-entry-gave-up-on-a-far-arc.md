# NE2: an entry among near peers gave up on a far arc

**Fixed.** With a round trip that had risen from 25 ms to 200, a first read took four round trips and not three.

**Concerns** apps.

**Cause.** An entry waited by the pace of its peer's own lookups. Those are rare, so the pace was often old, and its floor was 100 ms. It then declined the read, and the client asked for itself.

**Found** by the trial `trips`.

**Fix.** It waits by the pace of its own fetches, from 150 to 300 ms for each step, and for three steps in all. That serves a round trip of up to 300 ms whatever came before.

**Test.** `TestAnEntryAmongNearPeersWaitsForAFarArc`.
