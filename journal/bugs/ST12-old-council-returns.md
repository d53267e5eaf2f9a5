# ST12: a leftover file repeated a finished change of council

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** The threshold was lowered, and later put back. The first change's file was still there, and the next routine checkpoint lowered it again.

**Cause.** A change counted as unfinished if the council was the one that it had followed.

**Fix.** It counts as unfinished only if the ring's list of changes is still the one that it followed. That list only grows.

**Test.** `TestALeftoverFileRepeatsNoChangeOfCouncil`.

**Cost.** None.
