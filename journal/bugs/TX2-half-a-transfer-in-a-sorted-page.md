# TX2: one page of `Sorted` showed half of a transfer

**Found by** a tester of transactions.

**Showed.** 300 counters that always summed to 30,000 gave sums such as 29,980, in 11 of 157 pages.

**Cause.** The values were read 128 at a time, and after the names.

**Fix.** `catchUp` then applies the group's changes since the names were read, so that names and values are of the instant of the last page of changes.
Ending a page at 128 keys would still have missed a payment to a new key.

**Test.** `TestASortedPageShowsNoHalfOfATransfer`.

**Cost.** One more read for each page, or two if its keys have changed. The time was not measured.
