# R253: a dip in the budgets made an arc full at once

**How it showed.** In a test of [R12's fix](R12-junk-fills-holders.md). An arc had 55% of each budget, the budgets fell by 30%, and writes got `full` within 20 s. A fall is meant to count only after 105 s.

**Cause.** The wait began only if all arcs together passed the budget, and not if one passed its room.

**Fix.** Rooms are parts of the old budget for those 105 s, if the new one would leave an arc too little.

**Test.** `TestADipInTheBudgetsMakesNoArcFullAtOnce`.

**Cost.** None.
