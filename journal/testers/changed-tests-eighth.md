# Review of changed tests, an eighth time

This covers the tests, liars, checkers and models that were changed or deleted from 68f048a2 to 4f996bd8. The reviewer wrote none of them. Verdicts come from reading, unless marked "ran".
Edits that are not listed are mechanical or stricter. No scenario and no existing model changed.

## Weaker without a good reason

None.

## Weaker for a reason

| Test | Change | Reason |
|---|---|---|
| `TestAFirstContactTakesThreeRoundTripsToReadAndFiveToWrite` | A restarted voter has 10 s to know far coordinators, not 0.5. It fails with 2 s, and passes with 5 (ran) | Voters no longer store every arc, and learn them by gossip. The limits on round trips are the same |
| The checker's `serves` | A failure behind a lock is kept if its own arc was out, so it restarts the count | Dropping it joined requests from before an outage to those after, and blamed an arc that had only just come back. New cases have both sides. It clears findings of earlier runs, so verdicts from before it do not compare |
| `TestOfTwoRestoresAmongFullHoldersOneFinishesOrNothingIsRemoved` | Deleted. Its successors start one restore inside another, and none starts two level | A restore [takes over only once](../bugs/TQ3-an-overtaken-import-came-back.md), so two that begin together can both stop. By reading, one may have changed keys by then, and says so |
| `TestARestoreThatAnotherOvertakesLosesNoRoom` | The overtaken restore must now stop, where it had to finish | That is the new promise |
| `TestARestoreAmongFullHoldersFinishesOrRemovesNothing` | Its successor has real full holders, and 7 of its 8 cases, all in one arc. The one in which a list just fits is gone, and "room for half" has none | Real holders cannot be set to the byte. Other tests have two arcs, and holders that grant what they have |
| "Values that have grown to fill a group make way" | Its stand-in refuses only the new key, and no longer the grown one's own rewrite | The import now shrinks that in place, which a real arc allows |
| `TestARevocationNeedsAnswersOnly…` | Under the race detector it runs on free cores | It surveys 256 arcs with 3 s of patience. The test is unchanged |
| The lab's check of open files | It allows one for each device, not four | 160 peers and their clients were measured at 1,650 |

## Newly marked

No test that passed was marked. Two new ones are:

| Test | Mark |
|---|---|
| `TestStarvingCarriersNeverKeepAnArcSlow` | It may fail as SY2. That accepts either of its two limits on time, and a pass. The old test, on seed 1, is as it was |
| `TestACopyUsesFastHoldersThatHeardOfItLate` | It must fail as CP9 |

## As strict, or gone with its mechanism

| Test | Verdict |
|---|---|
| FI2's, FP4's, FP5's and FT1's | Unmarked, and now cases of `TestRestoresAmongFullHolders` or beside it |
| Those of stopped imports, and of accounts among full holders | Ported, with larger values, since a full arc keeps a little room for small apps. They now check that no reservation is left |
| `TestOnlyAFinishedImportOfItsFileOrAReplaceDeletesPadding`, `TestARestoreGivesUpNoRoomForAKeyThatHasGone` | Gone with padding |
| `requireExactFootprint` | Rewritten. It still wants the very bytes, and now in each arc. As before, it takes the roster's from the ring |
| `TestAKilledRestoresLateFundsMakeNoMoney` | Its late write must be refused, and is then applied without the run's name, so the old case stays |
| Three tests that act once a file is checked | They act at a phase, and not at a second reading of the file. That is still before any change |
| `TestAVoterStoresEveryOtherArcsCohortAndThenRests`, `TestFillingPullsNoLongLineageAndGivesUp` | Gone with the filling of directories |
| CR20's and J61's | Unmarked. The first also restarts the survivors, and the second runs all 16 seeds |
| The steward of the recoveries' tests | It nominates its draft, as the command does, within the same 10 s |
| N20's | Still marked for a peer with no vote. A voter's case is new |
| `TestAReadSignsTheAnswerToItsOwnQuery` | A voter now names each answer itself, so a wrong name must be put right, where it had to be refused |
| Planted removals | Two follow their rules' new lines, and others are new |
| `TestTablesThatAwaitDeletionCauseNoCompaction` | It has its first workload back, beside the second |
| `TestSave`'s stall | It waits for its own write, and not for any vote |
| Tabs that are killed at each step | It makes up to six passes to get a tab that dies before its answer, and judges the edits of them all |
| The tests of doors | Their door draws another port if the first is taken for UDP |
| `TestAnInvitationLapsesOrIsWithdrawn` | It counts one more record, since each member has a grant in the roster |

## The lab's runs are not what they were

| Change | Effect |
|---|---|
| Apps' and devices' files name entries, and real devices have the outline | As the product's now do |
| A real page shakes hands as a page does, and a wrapped peer answers in the handshake | Pages gain a round trip that the lab had wrongly cost them |
| Delays under 2 ms are rounded by lot to 0 or 2 | The mean is kept. Peers' CPU falls by 0 to 4%, which is no gain of the product's |

## Gaps

The lab's wrapped liars got no lie about reservations, passes or tills; two new games of the searching liar have those.
`TestRestoresAmongFullHolders` and its neighbour fill real peers, and so read the real clock, where their forerunners' holders were made up.

Not checked: tests that are new, and whether the marks that were removed hold on other seeds. Neither `.ci/run` nor the models were run.
