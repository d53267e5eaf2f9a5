# R63: another arc's era kept an attempt from a leap alive

**How it showed.** Two arcs came out of a leap one after the other. A transfer that was sent in between, and kept by a liar, applied a second time a year later.

**Cause.** The attempt was dated by the arc that was still ahead, and named the other's new era. An era is the time at which it begins, and the second
arc's was the earlier: its coordinator dated the block four minutes back, or the first arc had come back in two steps. So neither arc refused the attempt.

**Fix.** A client signs such an attempt only if an arc of that very era has certified a time near its date, or some arc's settled time is near it. It learns that from
the arcs' horizons.

Two rarer ways for a no to become a yes went with it. A floor from rules 4 does not say which era its attempt named, so it is never dropped. And an arc
does not split twice without a block until the end of its era's refusals has settled.

**Tests.** `TestAnotherArcsEraDoesNotSaveAnAttemptFromALeap`, `TestAnArcInANewEraSharesTransactionsWithOneWhoseLeapHasSettled`, `TestANoFromRules4OutlastsANewEra`,
`TestAnEraIsKeptUntilItsEndHasSettled`.

**Cost.** A write across arcs is `unavailable` while one of them has come back from a leap and another is in one that has not settled, which takes up to two hours.
After that a client asks once for the horizons. A floor takes one more byte.

**What failed.** Two designs were dropped on paper. Waiting until the era is six minutes old trusts the time of an arc that has just been wrong. Numbering eras
by the leap's time only moves the case to arcs that leapt by different amounts.
