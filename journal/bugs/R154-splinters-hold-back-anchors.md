# R154: a captured arc held back the anchors of its siblings

**How it showed.** By reading, and then in tests. An anchor's arc had split, and one half was captured. If that half split past the survey's bound, or handed over to only one half of itself, the honest half kept the old anchor too.

**Cause.** The bound on parts, and the check that the new anchors tile the old arc, each gave up the whole anchor.

**Fix.** A survey looks 13 splits deep, and its bound on silent arcs is smaller in each narrower stretch, so one stretch cannot use it up. A part that cannot be tiled is anchored at its first cohort, which its sibling's path names.

**Tests.** `TestACapturedArcThatSplitsWithoutEndHoldsBackNoOtherAnchor`, `TestACapturedArcThatLeavesAGapHoldsBackNoOtherAnchor`. Both give the survey its answers directly, with no peers.

**Cost.** A survey may wait out about 900 silent arcs under one anchor, where it stopped at 256. See [R152](R152-splinters-swell-checkpoints.md) for what is left.

**What failed.** Nothing else was tried.
