# Review: hot keys, copies' turns, and the tests that changed

Someone who wrote none of it read every change to an old test, model, checker or simulator rule since 6000be0, and attacked the last changes of timing.
No old scenario or model changed, and no test file was deleted.

## Changed tests

| What | Verdict |
|---|---|
| `TestVoteIsOnDiskBeforeItIsSent` | Weaker for a vote on a synced certificate, as that rule requires. A model, three planted bugs and blackouts cover it |
| `TestACourierRetriesOnceASecondWhileAllVotersAreSwamped` | Follows the new floor, with the same bounds on retries |
| `TestADiskThatHangsWhileRoomIsTakenBackIsReported` | **Was weaker**: nothing showed that the write waited. It now requires that |
| Six more of the store's tests, or their helpers | As strict, on the new log |
| `TestExpiriesFollowASplitAndLeaveNothingBehind`, `TestOneArcMatchesTheNaiveModel` | Allow tombstones for a week, and then keep the old bound. The model draws more cases |
| The club example's three | Rewritten for members. "That name is taken" went with its feature |
| `TestOnlyAPaymentBetweenRivalsAsksBothArcsAtOnce`, `TestANewClientAsksTheBusiestKeyLast` | Follow the new order, with more cases |
| The tests of R322, R947, R983 and R1055 | Only their marks went |
| `TestALongFloodKeepsItsRateThroughout` (R1042) | A changed form passed on its own seed, **but failed on three of four fresh ones**. So the old test is back, and still marked |
| The checkers, and ringstress | Stricter. An expiry no longer excuses a later value's loss |
| The searching liar's blackouts | Its seeds play differently. No planted rule was removed |
| Simulated TCP's resends (R1041) | Less overhead, but later delivery, which is nearer the truth. **An older flaw did flatter**: [R1202](bugs/R1202-simulated-tcp-outruns-a-downlink.md) |
| Simulated lanes, pages and outlines | Follow the product |
| `TestNothingWorksWithoutThePassword` | Has another unknown command, since `FLUSHALL` now exists, and more cases |
| The rest | Renamed calls, moved set-up, or added cases |

## Limits

| Bug | Verdict |
|---|---|
| R233 | A chosen minimum, which the manual states. It is not forced: 1 Mbit/s sends 10 kB to 18 voters in 1.5 s. Its marked test is unchanged |
| R1050 | **No limit.** Part of its cause is unknown, and the manual said nothing. It is open again, with a marked test and one that bounds it |
| R1060 | Real: browsers forbid it. Tests cover an HTTPS page's WebTransport and the error, but not a page that has neither way |

Every open bug has a marked test.

## Attacks

Hot keys were tried on nine mixes of 25 s, before and after votes waited in turn, on one seed. Three had no fault, four lost shortcuts, and two had an arc that took no writes.

| Target | Outcome |
|---|---|
| Votes that wait behind an outage's intent | [R1200](bugs/R1200-waiting-votes-spread-an-outage.md), fixed |
| A leader that sends no word | [R1201](bugs/R1201-a-silent-leader.md), fixed. Deadlocks under such a coordinator are only eased: see R1200 |
| Starvation with no fault | None. Under heavy audits, 45 of 191 payments failed before, 10 after, and 18 with both fixes. Of 58 contended writes to two values, none failed before and 3 do, though their median fell by a third |
| A member's last arc | Held. Voters enforce it, and busy members' payments choose no leader |
| A certificate that waits for its parent | Nothing found by reading: that proposal gets no vote until the certificate is taken |
| A relay's turns | [R1203](bugs/R1203-one-turn-for-two-classes.md), fixed |
| Claims to be nearest to a copy's end | [R1204](bugs/R1204-a-liar-is-nearest-to-its-end.md), open. It costs only time |
| Hashing queries once | Held, by reading. `safety` hashes each query itself on both paths, and no reader keeps the reused key |
