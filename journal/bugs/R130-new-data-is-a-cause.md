# R130: `settles` failed an arc whose voters new data had overfilled

**How it showed.** `liars` at 80 peers, seed 9101, with 20 quiet minutes. The traffic's last writes overfilled four phones, which were replaced 61 s after the scenario's last fault.

**Cause.** The checker's. New data is a cause like a change of budget, but only the scenario's faults started the 60 s.

**Fix.** While traffic runs, a holder whose arcs grow past 90% of its budget starts the time and the count of changes again, for those arcs alone, unless they were late already.
It is judged from sizes and budgets, so no offer or timer of the product's can do it.

**Test.** `TestOnlyNewDataThatOverfillsAHolderStartsItsArcsClockAgain`. In the same run those four phones are still replaced then, and `settles` holds.

New data that forces a split is [R265](R265-a-forced-split-is-a-cause.md).
