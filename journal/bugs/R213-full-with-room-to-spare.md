# R213: a write that had to borrow could get `full` with room to spare

These were left by the fix of [T12](T12-quota-by-width.md). Nothing was lost, but `full` tells an app not to retry.

| How it showed | Cause | Fix |
|---|---|---|
| An empty app got `full` with a timeout of 400 ms | Any timeout before the first loan counted as `full` | It does only after 32 lenders had nothing, and if the call has gained nothing |
| An app at 63% of its quota got `full` after a split | The arc was counting afresh, and the client gave up. It did so too if its ask went unanswered | The client asks again, and each ask moves the recount on |
| 16 of 300 writes by 30 clients got `full`, at 75% at most | Other clients had borrowed all that there was, for this very arc | A search that gains nothing asks its own arc once more |
| After splits, an arc hid how much of its parent's loans it could not cover | Its answer used an allowance of at least 1 | It tells the true amount |

A write that has waited for loans is also no longer sent with under twice its last round left, which ended `outcome_unknown`.

**Tests.** `TestAShortTimeoutIsNotTakenForAFullQuota`, `TestAnArcThatIsCountingAfreshBorrowsOnceItHas`, `TestClientsThatBorrowAtOnceAreNeverToldFull` and `TestLoansNeitherMakeNorLoseRoomThroughSplits`.

**Cost.** A true `full` takes one more round, and with a very short timeout it is `unavailable`.
