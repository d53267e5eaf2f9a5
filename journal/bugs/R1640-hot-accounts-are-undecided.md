# R1640: the checker can leave a hot account undecided (also J2)

**Fixed.** If a counter took 150 adds a second in a storm or an overload, the checker could neither find an order nor rule one out. So a wrong balance was not ruled out.

**Found by** runs of `target-storm`, simulated and on real peers. `target --load 0.1` showed it again on seed 81001.

**Cause.** Adds in escrow return no balance, so the checker must guess which of them fall between each two balances. The annealer moved one at a time, and an attempt counted only if it put every stretch right.

**Fix.** A sweep (`check/sweep.go`) goes through the balances in order of version. It gives each the adds that real time forces, and then the cheapest set of others with the right sum. The annealer mends the rest, and the same replay as before judges the order.
A balance that no choice of the adds in flight can give is now `broken` without a search.

| History | Before | Now |
|---|---|---|
| The real run's hottest account, first 13 s | undecided after minutes | sound, in 0.05 s |
| `target --load 0.1`, seed 81001: an account with 24,107 requests | undecided | sound |
| That run's transactions in one order | 74% | 100% |

**What failed.** Sweeping first where several keys must share one order: a ledger's coverage fell from 100% to 56%, since a sweep leaves its reads no room to move. There it comes last.
Earlier, keeping an attempt's progress did not help. A workload whose adds can be told apart was not needed.

**Not shown.** The whole records of the three old runs were not kept, so only those 13 s were judged again. The search is still a heuristic, and `undecided` still fails a run.
A balance that is wrong by less than the adds in flight may have a sound order, and no checker of balances can see that.

**Tests.** `TestAnOrderIsFoundForTheHottestAccountOfAnOverloadedRun`, `TestABusyAccountIsDecidedEitherWay`, and the planted "a busy account that misses some credits".
