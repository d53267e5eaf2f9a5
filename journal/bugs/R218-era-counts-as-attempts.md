# R218: a client that had learnt an era kept readers off from its first attempt

This was left by the fix of [R122](R122-reads-and-transfers-refuse-each-other.md). Nothing was lost, and no answer was wrong.

**How it showed.** In a test of the arc alone: one refused write that named an era turned the next reader away. A client names an era for the rest of its life, so R122 was back for it.

**Cause.** Such an attempt's number is its era, which is far above five.

**Fix.** It makes no claim while its request's date is within a second of the block's.

**Test.** `TestAWriteThatNamesAnEraKeepsReadersOffOnlyOnceItIsOld`.

**Cost.** If the client's clock, or another arc's, is over a second off, it still claims at once.
