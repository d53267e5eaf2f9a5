# R265: `settles` failed an arc that new data had split

**Cause.** The checker's, and the rest of [R130](R130-new-data-is-a-cause.md). No shipped scenario is known to have shown it.

**Fix.** The first sample in which the traffic has taken an arc past 2 GiB starts the time and the count of changes again, for its parts alone. An arc that was always that large, or never splits, gets no new time.

**Test.** `TestOnlyNewDataThatForcesASplitStartsItsArcsClockAgain`.
