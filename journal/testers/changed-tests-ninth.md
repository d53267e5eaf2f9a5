# Review of changed tests, a ninth time

This covers the tests, liars, checkers, models and scenarios that were changed or deleted from 9d1a9e54 to 213a1c39. The reviewer wrote none of them, but for the last section.
Verdicts come from reading, unless marked "ran". Edits that are not listed are mechanical or stricter. No test was deleted, and no scenario changed.

## Weaker without a good reason

None.

## Weaker for a reason

| Test | Change | Reason |
|---|---|---|
| `TestATraceNamesWhatSlowsWrites` | It warms up for 40 s, not 6, and has four seeds for one. Its assertions are the same | It is a test of the trace, and its preload could stop the arc. The old ring is now a test that is marked as [R233](../bugs/R233-one-megabit.md). **That bug has got worse in kind** (ran, 32 seeds): at 9d1a9e54 six seeds lost writes to timeouts and two answered none, and now seven do and six answer none |
| `TestACopyUsesFastHoldersThatHeardOfItLate` | Its mark is gone, but it allows a tenth more than a copy with no late holder, where it had allowed 60 s | That copy takes 63.9 s, and this one 64.8 (ran). The bug took 96 s, and would still fail |
| `TestAMeasureThatThePacerRefutesKeepsNoRole` | Its line now holds messages up | A line that holds nothing up now keeps the role, and a new test has that case |
| `TestCoordinatorsThatHaveNeverMet…`, and the set-up of four tests in `node/busy_test.go` | Their transfers ask for a receipt | Coordinators no longer tell each other of other transfers. So nothing tests these shortcuts between coordinators that have met only by words |
| `TestAClientRetriesOneVoterAtATime…` | It allows fewer sendings than there are voters, where it had allowed four | The test is new since 9d1a9e54. Retries now go round all the voters, which another new test demands |

## Marks

| Test | Mark |
|---|---|
| `TestAnArcOnSlowLinesWithDeepBuffersGetsOverABurst` | New, and must fail as R233 |
| `TestContendedListsAlwaysRecoverFromAPause` | New, on another seed, and may fail as TL1. The old test, on seed 1, is as it was |
| The tests of SY2, MS91, CP3 and CP9 | Gone, with their bugs. Only CP9's limit changed |

## Stricter

- The lab's `linearizable` now fails a key that no order can explain even if it was not sampled, or its search gave up.
- The liars hash blocks as voters now do. Otherwise their votes would have named no block.
- `TestAReadThatTurnsToLocks…` waits for a vote across arcs, where a vote within one could pass for it.

## The tester's own changes

| Check | Change |
|---|---|
| ringstress's `sorted_pages_are_true` | It still judged by the rule from before [TX2](../bugs/TX2-half-a-transfer-in-a-sorted-page.md), and so refused a true page that had gained a key. A page must now be all of one state, up to its limit or to where an earlier state's names ended it. That is stricter, and the three planted faults are still caught |
| ringstress's `doubles` | **Weaker:** a peer that runs twice may log that it built a block which no voter may sign. Its twin can have a rival certified in its own term. Any other peer's such line still fails the trial |
| Two planted removals | They name the code as it now reads |

Someone else then read the first two. The page's keys now come from one state, and only that line of the doubled peers is excused.
