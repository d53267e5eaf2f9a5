# D10: a hold from a false leap let a get see an overdue key

**Fixed.** A reader of the design found it. A reader pinned an app while clocks were far ahead, and died. Once they were back, gets served a key that a transaction would delete.

**Cause.** Reads and blocks each had their own rule for whether a pin holds. That of reads overlooked time that goes back or stands still.

**Fix.** They share one.

**Tests.** `TestAHoldFromAFalseLeapLetsNoGetSeeAnOverdueKey`.

**Cost.** None.
