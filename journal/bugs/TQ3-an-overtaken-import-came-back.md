# TQ3: an import that had been taken over came back, and undid the later one

**Concerns** saved data.

**Found by** a tester of [reservations](../holding-room.md), on real peers, 2 times of 2. No release had this.

**Showed.** `import --replace` of a wrong file waited for its room. Meanwhile one of the right file finished, and the app wrote. The first then replaced the app, and exited 0.

**Cause.** A run that lost its reservation before it had changed anything took it again, so that of two which began together one would finish. The model had no such retry, and so did not follow the code.

**Fix.** A run takes over once, also with an empty file. Before its first change it confirms that every arc's reservation is still its own.

**Test.** `TestAnImportThatWasTakenOverNeverComesBack`, and the model's variant `RETAKES`.

**Cost.** Two runs that begin together can both stop. The confirmation is one more write in each arc.
