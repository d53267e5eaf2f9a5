# Third reading: transactions and reads

A model made this reading, of the fixes that [the second](second-reading-transactions.md) made, and wrote none of them. It is mostly by reading, with no real peers.

| Fix | What was tried | What came of it |
|---|---|---|
| R63 | Read: an era that the client remembers for months, leaps in two steps, horizons that an intent holds back, floors across an upgrade, splits | Holds. No way was found to apply a write twice, or after a definite refusal |
| R66 | Clocks that are put right between the client's last result and the call. Read: late results, and splits | A clock that was put forward hides a sleep, as a new test shows. No client can tell, so it belongs to [R67](bugs/R67-new-client-both-clocks.md), and the manual now says so. A jump refuses only the calls under way when it is seen |
| R64 | Read: results about two attempts, and a block's size and certificates when entries are packed alone | Holds |
| R65 | Read: whether a rest can lose an overdue intent | Holds. The alarm is set for the rest's end |
| R68 | A batch of small values that add up | Broken, and [fixed](bugs/R68-small-gets-behind-large.md) |
| R69 | Read: what the capped debt lets a liar do | Holds on rules 5. On rules 4, voters still refuse an old coordinator's round that goes on after two long pages |
| R88 | Read: whether `publish` or `revoke` can succeed with the checkpoint unstored | No. More than f voters of one cohort must still name every checkpoint of the steward's, and a peer answers her only after its disk has synced. It is not checked that the checkpoint which she doubts leaves her anchors or council in force |

**Rules 4.** Only R63 touches what a block computes. Under rules 4 no timeline is loaded and an attempt's era is 0, so memos and splits are as before.
Both tests of earlier releases' results pass.

**A limit of R63, by reading.** A client never forgets an arc's era. If another arc's clocks stay over 18 minutes ahead of that one's, and it is too quiet for its settled time to keep up,
that client's writes across both are `unavailable` for longer than two hours. That ends when the clocks are put right, or the client starts again after the era's refusals have ended.

This reading also fixed [R92](bugs/R92-waiter-in-a-standstill.md).

## Changed tests

| Test | Verdict |
|---|---|
| `TestANoDuringALeapInTimeStaysANo` | Stricter: only added to |
| `client/leap_test.go` | As strict: the same numbers, and a second case |
| Planted faults | As strict: the pattern follows the code, and the same test must catch it |
