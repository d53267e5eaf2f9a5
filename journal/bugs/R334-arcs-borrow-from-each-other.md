# R334: a transaction's arcs borrowed from each other for ever

**How it showed.** A tester of the clients sent one transaction of 100 puts of 30 kB to 8 arcs, from an empty app with a quota of 8 MB. Every try was `unavailable` at its timeout, and none was `full`.

**Cause.** Each arc stores the whole request until it is resolved, so together they needed more than the quota. Each search took the room that the last had gathered, so every one gained something.
A search also asked for the size of the whole transaction, where the arc lacked room only for its own keys. So one that did fit could go round in the same way.

**Fix.** Under rules 7 an arc that refuses a request says how much free room that needs. A call takes from its own arcs only what they have beyond their needs.
If nothing else is left it is `full`, and says to split the transaction. An arc that lacks room for keys borrows only for its own.

**Tests.** `TestATransactionWhoseArcsCannotAllHaveRoomIsToldFull`, `TestAnArcBorrowsOnlyForItsOwnPartOfATransaction` and `TestALargeTransactionThatJustFitsIsNotToldFull` failed before.

**What failed.** The first fix guessed the need as three times the request, and took nothing from an arc that had borrowed twice. A transaction that fits 19 MB was then `full`. Arcs under rules 6 still get that guess.
Leaving each arc exactly its need went round for ever, since each loan and refusal adds to it. So a 64th more is left, and a call that needs that too can be `full`.

**Limits.** The verdict takes several attempts, so with a short timeout such a call is still `unavailable`.
