# R334: a transaction's arcs borrowed from each other for ever

**How it showed.** A tester of the clients sent one transaction of 100 puts of 30 kB to 8 arcs, from an empty app with a quota of 8 MB. Every try was `unavailable` at its timeout, and none was `full`.

**Cause.** Each arc stores the whole request until it is resolved, so together they needed more than the quota. Each search took the room that the last had gathered, so every one gained something.
A search also asked for the size of the whole transaction, where the arc lacked room only for its own keys. So one that did fit could go round in the same way.

**Fix.** Once a call has borrowed twice for an arc, it no longer takes from that arc. If nothing else is left it is `full`, and says to split the transaction. An arc that lacks room for keys borrows only for its own.

**Tests.** `TestATransactionWhoseArcsCannotAllHaveRoomIsToldFull` and `TestAnArcBorrowsOnlyForItsOwnPartOfATransaction` failed before.

**Limits.** The verdict takes several attempts, so with a short timeout such a call is still `unavailable`. A client can only estimate what an arc needs for a large request's intent, so one that would just fit can be `full`.
