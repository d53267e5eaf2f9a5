# R12: a captured arc's real junk makes other arcs full (open)

**How it showed.** A captured arc named the holders of another as standbys, and served 12 MB to peers with budgets of 10. The honest arc then refused writes as `full`. Nothing is lost, and reads go on.

**Cause.** A peer copies any cohort that names it, and runs whatever blocks it certifies. Its room is one sum over all its arcs.

**Fix.** None yet.

**Test.** `TestACapturedArcsJunkCannotFillAnother`, which is marked.

**Cost.** None.

**What failed.** Three rules were weighed and not built. Refusing a copy that does not fit would pass the test, but the junk can come in blocks instead. Giving up an arc that outgrows the budget would make the voters of an honest, full ring drop data that nobody else can take. Giving it up only without a vote fails because the colluders can hand out votes. What may work is to give up an arc that goes on growing after the peer has said that it has no room, and to claim no room only for the largest arcs.
