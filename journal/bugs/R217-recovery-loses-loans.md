# R217: an arc that lost its latest writes lost its part of their loans

This came with the fix of [T12](T12-quota-by-width.md). It takes a recovery with `--accept-loss`, or [old disks](K3-old-disks.md).

**How it showed.** One arc of four borrowed for a list, and went back to a state from before. The list could then take only 23% of the quota.

**Cause.** A loan is a transaction on two counters, and only one end was lost. Nothing compared them afterwards.

**Fix.** Before a search gives up, it asks the borrowers of up to 32 loans that it has seen what they owe. If that is less than the lender counts, a transaction locks both counters, checks the borrower's and lowers the lender's to it.
Neither arc takes the client's word, so no app can make room with it. A captured borrower gains nothing: it could already repay a loan and keep the room.

**Tests.** `TestAnArcThatLosesItsLoansLosesNoQuota` failed before. `TestOnlyWhatABorrowerDoesNotOweIsWrittenOff` and `TestAWriteOffWhoseEndsDifferIsNotAdmitted` hold the arcs' side.

**Cost.** A true `full` takes one more round. Rules 5 have two more forms of a loan's op.

**Limits.** The loans are a sample, so a few lost ones among hundreds may take several `full` writes to find. If a lender goes back instead, the app keeps what it had borrowed, and so gains that much.
