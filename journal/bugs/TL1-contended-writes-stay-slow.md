# TL1: contended writes can stay slow long after a pause

**Open.** After a pause, transactions that compete for a few keys in several arcs can stay slow for a minute, and some time out.

**In full.** Twenty transactions a second each read or append to two to four of twelve lists. After all peers pause for 3 s, they sometimes take seconds in place of 40 ms for 50 s or more, and a few time out. Nothing is lost.

**Concerns** apps.

**Found by** `TestTransactionsOnTwelveListsRecoverFromAPause`, when other changes had moved its timing.

**Cause.** The load has two stable states. An attempt that one arc refuses has locked its keys in the others for nothing, which gets further attempts refused.

**Fixed in part.** From its third attempt on, a refused call pauses three times as long, which is at most about a second.

| | Seeds of 24 with under 99% answered, 30 to 50 s after the pause |
|---|---|
| 9d1a9e54 | 4 |
| df392712, on which the second 40,000 ran | 8 |
| Retries do not count towards a key's load | 8. It had passed the first four seeds that we tried |
| Every pause is three times as long | 2 |
| **From the third attempt on** | 1, with 98.4% |

The rise from 4 to 8 was not traced, and may be chance. Forgetting a stalled key after 1.2 s did not mend the test's own seed.

**Test.** `TestContendedListsAlwaysRecoverFromAPause`, marked.
