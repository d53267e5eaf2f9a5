# R474: a peer that shed an arc comes back at its restart, with no voter lost

**Fixed.** A peer that shed an arc, and kept a spare copy, came back when it restarted with room to offer, though no voter was lost.

**Concerns** volunteers.

**Cause and fix** are those of [R473](R473-a-leave-recalls-spares.md). Here the peer's own return was the churn.

**Test.** `TestARestartBringsBackNoPeerThatShedTheArcThoughItHasASpare`.
