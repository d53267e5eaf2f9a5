# R152: a captured arc's splits swelled checkpoints

**How it showed.** By reading, and then in a test: a captured quarter of a ring of 16 peers got 128 anchors. It could have 8,192 under each old anchor, and each needs a proof, so it could also use up a draft's 64 MiB and put off the anchors after its own.

**Cause.** A survey anchored every arc that serves, and cannot tell a split that the ring's size or data warranted from one that they did not.

**Fix.** An anchor of the ring's usual width is replaced by at most 64, and a narrower one by fewer in proportion, so splinters do not multiply over checkpoints. Beyond that a part is anchored at its first cohort.
Each half may have half of the number, so a captured one holds back no sibling. A draft carries only the proofs of what it names. A recovery is exempt, since it must name the lost arc.
Long proofs can still fill a draft, so surveys go forwards and backwards by turns, and one captured arc puts off no anchor twice running.

**Tests.** `TestACapturedArcCannotSwellACheckpoint` failed before. `TestSplintersDoNotMultiplyOverCheckpoints` plays twenty. No test shows the turns.

**Cost.** A ring that has split more than 64-fold needs a second checkpoint. An honest arc that splits when it is already a 64th of the usual width keeps its anchor until the others have split too.

**Rejected.** A fixed depth would stop the anchors of a large honest ring, and an arc's size is the cohort's own word.
