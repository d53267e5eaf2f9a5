# U6: a captured arc's false size made other arcs full

**How it showed.** An empty copy was said to have a petabyte, and its holders refused a put of 1 kB to an honest arc.

**Cause.** A holding counted for the tally that its cohort vouched for, or that its ending block gave its heirs.

**Fix.** A bucket must have the manifest's size as well as its hash, the tally may not exceed the buckets' sum, and heirs may not claim more than their parent has.

**Test.** `TestACapturedArcsFalseSizeCannotFillAnother`, `TestACapturedArcsHeirCannotClaimAFalseSize`.

**Cost.** None.

**What failed.** Real junk did the same: see [R12](R12-junk-fills-holders.md).
