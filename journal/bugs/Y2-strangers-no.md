# Y2: a captured arc undid half of a transaction that did not touch it (also R61)

**How it showed.** A no from a third arc aborted one half of a committed transfer. One arc's `duplicate` also made a receipt verify for another arc's keys.

**Cause.** `hear` took a no from any arc.

**Fix.** Admission refuses an entry whose evidence about an attempt is from an arc with none of its keys. Stored blocks are not admitted again, so this guards rules 3 and 4 too, and changes no result.
A receipt needs a proof for every key. Of the same kind (R61): the driver takes from each arc only the results of its own ops, where a false index could crash it, and `Pack` no longer
joins two certificates of one block that name different results, which made an honest coordinator's block invalid.

**Tests.** `TestAnArcThatATransactionDoesNotTouchCannotBreakIt`, `txn/stranger_test.go`, `TestNoArcGivesResultsForAnothersKeys`, and a case in `client/receipt_test.go`.

**Cost.** None.
