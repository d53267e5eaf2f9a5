# ST13: after a split, `apps` counted nothing

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** `apps` gave 0 bytes for an app with 200 kB, and exited 0, for as long as the halves were idle.

**Cause.** A new arc counts its apps afresh in its blocks, and the report gave whatever had been counted so far.

**Fix.** The holder counts one slice on a copy, as it does for `usage`. If that does not finish the count it gives none, and `apps` exits 75 and lists the arc.

**Test.** `TestUsagesAreExactOrSaySoRightAfterASplit`.

**Cost.** A large arc is left out until its blocks have finished the count.
