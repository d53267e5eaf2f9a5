# ME2: a get ended peer processes (also D2)

**Fixed.** A reader of the design found it, and a tester of members showed it. After [ME1](ME1-two-kinds-of-stored-key-met.md)'s put across two arcs, a get of the key made two peers exit with `a *wire.Spent does not decode`.

**Cause.** A get may run a resolution ahead of its block. Nothing on that path blamed a bad record on its arc, and the node contained only panics that had been blamed. The list of apps' usage and the search for old tombstones had the same gap.

**Fix.** Those three name their arc. And the one place where the node's events are contained now also takes a bad record that nothing has blamed, as a fault of all its arcs, so a forgotten path cannot end the process.

**Test.** `TestJunkInAnyRecordIsOnlyItsArcsFault`.

**Cost.** None that was measured.
