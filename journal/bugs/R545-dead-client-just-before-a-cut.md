# R545: `serves` blamed a sound arc for the lock of a client that died just before a cut

**How it showed.** In the promise check's sweep at 600c3f8, `ringlab sim scenarios/audit-healing.json --seed 50007` broke `serves`.
Arc `0010*` answered none of five gets of `member/14` over 38 s, while it answered for other keys. 54c3343 fails on the same requests. Nothing was lost.

**Trace.** From the history, and from a build that printed each intent as it was placed and lifted, which gave the same fingerprint:

| Time, s | Event |
|---|---|
| 2.08 | a swap of `member/14` and `member/3` begins |
| 2.28 | its client dies, as `0010*` and `1101*` place their intents |
| 3 | a cut takes three of the seven voters of `1101*`, before the 1.5 s for which an intent is left to its client |
| 42, 45 to 50 | the cut heals, while voters of `1101*` restart; then another cut takes three of them |
| 51.2 | both arcs lift the intent |

**Cause.** The check was wrong. A key [stays locked](../../docs/design/transactions.md#when-the-client-dies) while another arc of its transaction has no super-majority.
[R175](R175-one-app-unserved-in-a-cut.md)'s excuse for that needed the other arc to be out during the call. An abandoned call ends at once, and its transaction runs on.

The coordinator of `1101*` held the yes of `0010*`, but `0010*` did not resolve from a shortcut the other way. Whether that one was lost or never sent was not traced: shortcuts are not promised.

**Fix.** `serves` also takes the excuse if the other arc is out 3 s after a call was abandoned. Another abandoned transaction of this run held its locks for 2.2 s, with both arcs serving. The excuse's other conditions are as they were, and so is the product.

**Tests.** Seven cases in `TestServes`. One failed before the fix, and six must still break the promise. Two of those passed the first fix, which counted any absence in the 3 s, so [a review](../review-of-changed-tests.md) narrowed it. The seed now holds every promise, with the same fingerprint.

**Cost.** `serves` passes over one more kind of request: for a key of an abandoned transaction whose other arc is out when those 3 s end, while it is out.
A slow arc may leave an intent alone for 5 s, so a false alarm is still possible there, or after an outage that ends just within the 3 s. That was preferred to a wider excuse.
