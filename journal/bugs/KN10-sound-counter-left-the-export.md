# KN10: a sound counter dropped out of exports

**Found by** a tester of old suspicions, on real peers. [R352](R352-names-under-a-lost-secret.md) had taken it as a cost.

**Showed.** A file that knew of an earlier loss added to a counter, and was then lost too. `get` still read the counter, but `export` left it out and advised deleting it.

**Cause.** Every write of such a file told the arc of the loss. The arc then moved the name to the newest secret, although the writer could open it.

**Fix.** The client reads the stored name first, and tells of the loss only if it cannot open that.

**Test.** `TestAFileThatIsLostLaterHidesNoNameThatItCouldRead`.

**Cost.** In an app that has lost a file, a client's first change to each counter or list takes one more round trip. It was not measured. Names that have moved already need a write, such as an add of 0.
