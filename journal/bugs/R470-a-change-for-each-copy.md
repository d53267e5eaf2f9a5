# R470: with no standby left, each copy that ends makes a change of its own

**Open.** If several dead voters wait for copies because no standby is left, each is replaced as a copy ends, so the arc's keys can change owners more than twice.

**Concerns** stewards.

It breaks "no item changes owners more than twice". Nothing is lost, and no data bounces.

**How it showed.** [`home-refill`](../quiet-ends.md) with seed 7101, on 0e599bb, broke `cohort_changes` in two arcs of 32. Churn stopped at 216 s, with three dead voters seated in each.
The run's record gives these changes of voters.

| Arc | First | Second | Third |
|---|---|---|---|
| `01010*` | 256 s: the last live standby | 393 s: a copy that ended at 384 s | 410 s: one that ended at 398 s |
| `01011*` | 238 s: a newcomer whose copy had ended at 203 s | 266 s: the last live standby | 421 s: a copy that ended at 418 s |

**Cause.** The limit of two applies only to sound voters. A dead voter is replaced once any peer is ready and the arc has been still for 15 s, however many changes came before.
So after a storm has used up the standbys, as in [R25](R25-no-standby-left.md), there can be a change for each dead voter, which is at most f.

**Test.** `TestVotersChangeAtMostTwiceThoughCopiesEndOneByOne`. `TestReplacementsThatGetReadyOneByOneMakeTwoChanges` shows that copies which end close together share a change.

**Why it is not fixed.** If three seats wait for three copies that end far apart, two changes can fill them only by keeping a ready peer out of a dead voter's seat. The arc would bear one fault fewer
until the slowest copy ended, and a liar need never end its copy. Neither of these was built:

- Holding the second change until every seat has a taker is that delay.
- Replacing every silent voter whenever any change is made might have saved one change in `01011*`, and none in `01010*`. A voter that is away for 2 s would lose its seat by it.
