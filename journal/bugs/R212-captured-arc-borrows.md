# R212: a captured arc can take room from an app's other arcs

**Open.** A captured arc can take up to seven eighths of an app's quota from the other arcs.

**Past the bound.** A captured arc can take four shares of an app's quota for each write that the app sends it, until the other arcs have an eighth of theirs.

**Concerns** security.

This came with the fix of [T12](T12-quota-by-width.md). Nothing is lost, and no answer is wrong.

**How it showed.** One arc of 256 refused a write of 10 bytes, and said that the app was far over its allowance there. That one call moved 222 shares to it, so the others were left with an eighth each.

**Cause.** A client must take an arc's word for what it lacks, and for what it can repay.

**Done.** One call now gets an arc at most four shares, and four times its own size (`callShares`). On 4,096 arcs the app must send some 900 writes to the captured one before it has taken all. On 16 arcs four are enough.

**Cost.** An arc that truly lacks more, as after several splits with no write, answers `unavailable` once for each four shares.

**Why no more.** Three things cannot all hold: one arc can store most of the quota, the total stays within it, and a captured arc takes nothing from others.
The lenders see the same whether the borrower holds a large list or only says so. So does a new client, unless it downloads all that the app has in that arc.
Letting each arc always use its own share would give the first and third, but any app could then store nearly twice its quota. Without loans, every app with a large list gets `full` in a sound ring, which is worse than this.
Borrowing only for a write's own size would slow it, but an app in use sends the captured arc any amount in the end. An arc that a split has left short would also have to be forgiven that, which adds to the quota.
A card with a larger quota gives the other arcs room again.

**Tried, and undone.** Each ran against the 28 tests of loans.

| Change | Three writes gave the liar | Honest arcs |
|---|---|---|
| A call borrows only about four times its own size | under one share, so the marked test passed | After three splits, an app with 40 MB of its 64 in one group got `unavailable` for a write of 100 kB (`TestAnArcThatIsCountingAfreshBorrowsOnceItHas`). That arc lacks 32 MB, which would take about 80 such calls, or thousands of small ones |
| Each arc keeps half of its share | 12 shares, as before | Eight tests failed. One list could no longer use most of its quota |

**Tests.** `TestOneWriteMovesOnlyAFewSharesToACapturedArc` failed before. `TestACapturedArcTakesAtMostFourSharesForEachWrite` shows the bound, and `TestACapturedArcTakesNoRoomFromOthers` the bug.
