# R535: a liar can make `recover` halt the survivors and then refuse

**Open.** A lying survivor can make `recover` halt the others and then refuse. Finish with more survivors, or `--accept-loss`.

**In full.** A lying survivor can make `recover` halt the others and then refuse. Finish it with more survivors, or `--accept-loss`.

**Concerns** stewards.

This is what is left of [R520](R520-laggard-behind-pruned-blocks.md).

**Found by** the author of that fix, by reading.

**Shows.** Two voters of four are left. One says in the count that it has kept its disk, and in its last statement that it has not. `recover` halts both, and says that it takes one more.
Nothing is lost, but the honest one never votes in that generation again, so the recovery must be finished with more survivors or with `--accept-loss`.

**Cause.** The count is only each voter's word, and a statement is worth something only after the halt.

**Test.** `TestARecoveryThatALiarMakesFailHaltsNobody`, marked, and `TestARecoveryThatALiarMakesFailCanBeFinished`.

**Why it stays.** Whatever a liar shows before the halt, it can withhold its statement afterwards. Only asking for f more survivors would prevent that, and would refuse most recoveries.
