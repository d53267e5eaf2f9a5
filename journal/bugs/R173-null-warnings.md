# R173: `status --json` gave `null` for no warnings

**How it showed.** In the check of the promises, a script that loops over a peer's warnings crashed.

**Cause.** The fix for R160 joined the lists with `slices.Concat`, which gives nil for empty ones.

**Fix.** The warnings are appended to the node's empty list again.

**Test.** `TestAStatusWithNoWarningsHasAnEmptyListOfThem`.

**Cost.** None.

**What failed.** Nothing else was tried.
