# T8: an app with no keys was told that its quota was used

**Open.** Just after a split, an app can pass its quota by its share of each new arc.

**In full.** Just after a split, an app can pass its quota by up to its share of each new arc, and the requests that the parent remembered are not counted.

**Concerns** stewards.

That is what the fix of the following has left.

**How it showed.** After three splits, two of eight arcs refused an app that had deleted everything.

**Cause.** A count was halved once however many splits had passed, and nothing corrected the estimate.

**Fix.** Under rules 5 each new arc counts its apps afresh, 2 MiB in each block (`txn/recount.go`). Arcs that reach rules 5 do so too, which mends counts that are wrong already.

**Tests.** `txn/recount_test.go`. `TestAnAppGrowsPastNoShareDuringARecount` shows what is left.

**Cost.** Until the recount ends, an app can add up to its share on top of what has not been counted. A 1 GB arc takes 500 blocks.

**Rejected, on paper.** Refusing growth until then would stop every app's new keys at each split, and an app could still fill the emptier half, as in [ST8](ST8-growth-past-a-lowered-quota.md).
Charging inherited memos could leave a busy arc, with half the allowance, no room even to take a loan.
