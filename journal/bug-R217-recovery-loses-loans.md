# R217: an arc that loses its latest writes loses its part of their loans (open)

This came with the fix of [T12](bug-T12-quota-by-width.md). It takes a recovery with `--accept-loss`, or [old disks](bug-K3-old-disks.md).

**How it shows.** One arc of four borrowed for a list, and went back to a state from before. The list could then take only 23% of the quota. If a lender goes back instead, the app gains that much.

**Cause.** A loan is a transaction on two counters, and only one end is lost. Nothing compares them afterwards.

**Argued, not built.** A transaction could lock both ends and set the lender's to the borrower's. That is a new op, and a captured borrower could use it to keep the room and have it given back too.
The stewards who accept the loss can give the app a card with a larger quota.

**Test.** `TestAnArcThatLosesItsLoansLosesNoQuota`, marked as open.
