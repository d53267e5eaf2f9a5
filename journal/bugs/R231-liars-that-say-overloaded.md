# R231: three liars that said "overloaded" shut a busy client out

**Showed.** The coordinator and the next two in turn refused every write. A client with five writes a second and a timeout of 1 s saved none in 150 s. Before the fix of [R143](R143-retries-swamp-an-arc.md) it took 6 s.

**Cause.** After such a refusal from another voter, a client turns to others only once a second. Each time that was a new write's first try, which goes to the next two in turn.

**Fix.** Those appeals go round all the voters, two at a time, and none goes to all at once.

**Test.** `TestLiarsThatSayOverloadedCannotKeepABusyClientFromTheOthers`.

**Cost.** Six such liars in a row last up to 24 s, where before R143 they lasted 17.
