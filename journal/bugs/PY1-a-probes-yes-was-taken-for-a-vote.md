# PY1: a transaction could commit with one arc's results empty

**Found by** seed 63 of `TestManySeedsKeepEveryPromise`, once other changes had shifted its timing. No release had it.

**Showed.** A transfer applied once, and rightly, but its reply said that the payee did not exist. A get in such a transaction would have read 0.

**Cause.** A client that [takes an attempt back](../taking-back.md) probes every arc, and a probe's yes has no results. The first firm yes ended the retraction. The other arc's answer was still on its way, and was then counted as a vote.

**Fix.** A client counts no probe's yes, and asks that arc again. And a result that is missing, for any reason, is now an error.

**Test.** `TestATransferThatBothArcsHoldFirmCommitsWithAllItsResults`.
