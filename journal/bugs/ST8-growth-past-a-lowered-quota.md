# ST8: an app that is over a lowered quota goes on growing

**Open.** After its quota is lowered, an app can still grow in the arcs where it had little.

**In full.** After its quota is lowered, an app whose data lies in a few arcs can still fill the other arcs' shares of the new quota.

**Concerns** stewards.

A tester of the stewards' commands found it. An app had 32 MB in one of two arcs. After `quota 30MB` it stored 14.5 MB more in the other.

**Cause.** Each arc has its share whatever the others hold, and only a write to the overfull arc borrows.

**Why no rule within an arc helps.** The emptier arc sees the same blocks whether the other holds 32 MB or nothing, and in the second case it must take the write. So word of the app's total must reach it.
The app can hold at most what it had, and the new quota on top.

**Not built.** These were only thought through:

| Who tells it | Objection |
|---|---|
| The app's client, which borrows for every overfull arc before it writes | It binds only an app that chooses to be bound, and each new client must ask every arc. A lender also keeps an eighth, so the tester's app would still grow by 1.9 MB |
| The overfull arc, which borrows by itself | A loan needs the app's signature. One that did not would let a captured arc take the quota unasked ([R212](R212-captured-arc-borrows.md)) |
| The stewards, who set a quota so low that no arc has room | The app does not get its room back by deleting |
| The stewards, who measure the total and sign it with the quota. Each arc then scales what it holds and has free, so that the allowances sum to the quota | The likeliest fix. It needs a new clause, a count that follows splits as loans do, and an answer for an arc that is out or an app that grows while it is measured |

**Test.** `TestAnAppThatIsOverALoweredQuotaGrowsInNoArc`.
