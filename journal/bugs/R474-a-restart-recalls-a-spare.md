# R474: a peer that shed an arc comes back at its restart, with no voter lost

**Open.** A peer that shed an arc, and keeps a spare copy, comes back when it restarts with room to offer, though no voter was lost.

**Concerns** volunteers.

**Found by** a tester of the fix of [R471](R471-a-leave-recalls-all.md), on real peers, in 5 of 5 runs, two of them from before that fix.

**Shows.** Three voters restart with `--metered`, and shed the arc. A minute later they restart with `--no-metered`. All three vote again about 20 s later, though a peer that shed an arc should wait until a voter is lost. Nothing is lost.

**Cause.** As in [R473](R473-a-leave-recalls-spares.md), each keeps a spare and so does not say that it shed the arc. Its own return is the churn. In simulation, an offer that came back with no absence brought none of them back.

**Test.** `TestARestartBringsBackNoPeerThatShedTheArcThoughItHasASpare`, which is marked.

**Why it is open.** For R473's reasons. No fix was tried.
