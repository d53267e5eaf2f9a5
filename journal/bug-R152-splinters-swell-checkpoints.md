# R152: a captured arc's splits swell checkpoints (open)

**How it showed.** By reading, and then in a test: a captured quarter of a ring of 16 peers got 128 anchors. It can have 8,192 under each old anchor, and each needs a proof, so it can also use up a draft's 64 MiB and put off the anchors after its own.

**Cause.** A survey anchors every arc that serves, and cannot tell a split that the ring's size or data warranted from one that they did not.

**Fix.** None yet. `revoke` keeps the old anchors, and is not affected.

**Test.** `TestACapturedArcCannotSwellACheckpoint`, which is marked.

**What failed.** Nothing was built. A fixed depth would stop the anchors of a large honest ring, and an arc's size is the cohort's own word.
