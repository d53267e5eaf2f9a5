# S7: cohorts went on changing for minutes after churn

**How it showed.** `home-refill` broke the 60 s in 22 arcs of 32. Newcomers were seated whenever their copies ended, or up to as long again after that.

**Cause.** The rule wanted the nearest peers at any time. No rule can seat a 1 GB newcomer within a minute on a home line.

**Fix.** Each voter keeps a window (`placement/window.go`). It opens when a peer that is due a vote comes or goes, a voter is lost or the arc splits, and closes after 53 s or two changes.
Outside it a voter reports no standby as ready and no stranger as due a vote, so latecomers stand by. At 47 s it stops waiting for slower copies. Unfit voters are replaced at any time. The wait for batches is gone.

**Tests.** `simring/slow_copies_test.go`, `TestASlowNewcomerStandsByUntilTheNextChurn` and `TestAQuickNewcomerIsSeatedInTimeThoughAnotherIsSlow`.

**Cost.** A cohort is the nearest peers that had a copy in time. It may have as few as 4 voters that accept connections until its next churn.

**What failed.** Opening the window whenever the ideal cohort changed makes every timer a cause. Counting any broken silence as a return kept it open throughout
a copy, since a full link leaves questions unanswered for 2 s and more.

**Since.** A lighter `home-refill`, at 80 peers and seed 104, broke `settles` in one arc of eight, through [a fault of the checker](R22-room-of-a-copy.md).
A slow newcomer could also [lose its turn](R24-slow-newcomer-forgotten.md). A seat with no standby [still waits for a copy](R25-no-standby-left.md).
