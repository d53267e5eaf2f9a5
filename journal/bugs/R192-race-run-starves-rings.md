# R192: the race run starved its own rings

**How it showed.** In one run of `.ci/run`, `TestTooFewSurvivorsNeedLossToBeAccepted` got no answer in its 2 s, and `TestBothHalvesOfASplitArcAreRecovered` saw no split in two minutes. Both were under the race detector.

**Cause.** Inferred, not proved: 32 rings ran at once beside the other packages, whose tests have grown. Soon afterwards the host was seen to take over a quarter of the machine's time. Without the detector, 14 copies of each test passed side by side.

**Fix.** The race run has at most 12 parallel tests in a package. No test's limits, workload or seed changed, and neither did the product.

**Test.** None of its own.

**Cost.** The commands' tests take longer under the detector, but run beside `internal/backup`, which is as slow.

**What failed.** Nothing else was tried. Nobody else has checked this change.
