# FG1: two stewards could put each other out if a cut began just as one published

**Open.** If half of the council or less can sign, two stewards can put each other out across a cut, given a stolen admission key or a lossy recovery.

**Past the bound.** Where half of the council or less can sign, two stewards can still put each other out across a cut if the first arc's notice is erased by a stolen admission key or a recovery with `--accept-loss`.

**Concerns** security.

**Found by** a tester of the fixes of [KN12](KN12-no-steward-left.md) and [FC4](FC4-late-removal.md), on real processes.

**Showed.** A cut began 5 s into a removal's census, after the first arc had been asked. Both removals were published, and each part of the ring obeyed its own steward, or none.

**Cause.** The first arc only showed that it served, and remembered nothing. Asking it again just before publishing left the time until its voters had the checkpoint.

**Fix.** Where half of the council or less can sign, the first arc commits a signed notice for each steward who is put out, on condition that it has none for any who stay. Only then is the checkpoint handed on.
The notices are ordinary keys of the app with no id. A steward on version 0.4 wrote none, and since protocol 4 cannot reach the ring.

**Test.** `TestRemovalsThatMissEachOtherLeaveASteward` runs the commands. `TestRemovalsOfWhichNoNoticeStandsLeaveASteward` merges two ready-made checkpoints, and is marked: keeping one seated would undo a revocation.

**Cost.** Two blocks in the first arc, which must not be full, and a working admission key. A notice stays even if its checkpoint never comes. Its steward cannot then put others out and stay, unless a majority must sign.

**Not taken.** Needing a majority's signatures would leave a council of two unable to replace a steward who has gone.
