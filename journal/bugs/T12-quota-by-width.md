# T12: an app got `full` far below its quota

**How it showed.** On 16 arcs, an app with 4 MB and one list was refused at 240 kB. With 1 GB on 4,096 arcs, one value of 250 kB did not fit.

**Cause.** Each arc admitted its share of the quota by width, and knew nothing of what the app stored elsewhere.

**Fix.** Under rules 5 arcs lend each other room (`txn/loan.go`). A loan is an ordinary transaction on two hidden counters, whose amounts must cancel, so the allowances always sum to the quota.
The counters lie at positions, so a split needs no rule of its own, and they count in parts of the quota, so a new card scales them. A client whose write is refused looks for lenders and sends it again (`commit/borrow.go`).

A captured arc could lend without end to an app that sides with it, so no arc takes more than one share from a stretch of the ring of its own width. It could also keep asking an honest client for more, so each arc keeps an eighth.

| Arcs | Quota | One list took | After its delete, a list in another arc took |
|---|---|---|---|
| 2 | 16 MB | 93% | 87% |
| 16 | 16 MB | 88% | 88% |
| 4,096 | 16 MB | 78% | 70% |
| 4,096 | 200 MB | 83% | 83% |

Those are single runs of `TestOneListCanUseMostOfAQuotaAndThenAnother`, on `commit`'s simulated arcs, the last with its quota raised and items of 250 kB.

**Tests.** `TestAnAppWithOneListCanUseHalfOfItsQuota` failed before. `commit/borrow_test.go` has 4,096 arcs, a split, a limited device, an arc that is out, and the bound on the sum. `txn/loan_test.go` has the arc's limits.

**Cost.**
- A write that must borrow takes about five more transactions' time, and a large loan may outlast its timeout. It is then `unavailable`, and what was moved stays moved.
- A `full` that is true comes only after up to 128 lenders have been asked. Each ask is an entry in a block, and stores nothing.
- A device that may write, or a captured arc, can now take seven eighths of the room that the app has free in other arcs.
- An app can lock a loan's counter in an upgraded arc until the other arc runs rules 5 too, which holds back that arc's horizon. The client never does, since it asks first.

**Rejected.** A least share of one full group lets an app store that much in every arc. One pool in a home arc allows twice the quota, stops all borrowing when that arc is out, and lets it lend without end if it is captured.

**What failed.** Lenders that answered while other loans were pending were dropped, and a second list on two arcs got 56%. They are now kept in case those loans fail.

An arc that had borrowed for its remembered requests left others to say that the quota was used, on which an import gives up. The client now says that waiting will help (`TestFullSaysSoIfRoomIsOnlyLentForRememberedRequests`).

**What is left.** The figures above are from before [a second look](../breaking-transactions.md), which fixed several more bugs, and left R212 and R217 open. A snapshot's copies get no loans, and must fit the arc's allowance.

**Also.** The refusal for overhead said that requests are forgotten after 90 minutes. It is 91 or more, and rules 5 say so. `TestAnOverdraftSaysHowLongRequestsAreKept` checks both wordings.
