# T8: an app with no keys was told that its quota was used

**How it showed.** After three splits, two of eight arcs refused an app that had deleted everything.

**Cause.** A count was halved once however many splits had passed, and nothing corrected the estimate.

**Fix.** Under rules 5 each new arc counts its apps afresh, 2 MiB in each block (`txn/recount.go`). Arcs that reach rules 5 do so too, which mends counts that are wrong already.

**Tests.** `txn/recount_test.go`.

**Cost.** Until the recount ends, an app can add up to its share on top of what has not been counted. A 1 GB arc takes 500 blocks.
