# Review of changed tests, a sixth time

This covers the tests, liars, checkers and CI steps that were changed or deleted from version 0.5 to bb86902a. The reviewer wrote none of them. Verdicts come from reading, unless marked "ran".
Edits that are not listed are mechanical or stricter.

## Weaker without a good reason

| Test | What was wrong | Now |
|---|---|---|
| `TestARevocationAndAChangeOfCouncilMergeInAnyOrder` | Its fixture was held to the old settings, whose digests happen to suit. 15 of 32 seeds fail, in 0.5 too (ran) | marked as [RV1](../bugs/RV1-a-tied-change-of-council-is-not-sent.md) |
| `TestCopiesRaiseTheWriteP99ByATenthAtMost` | R1662 was closed with another set-up. The first still fails: 605 ms against 270 (ran) | marked as [RV2](../bugs/RV2-a-seats-copy-slows-writes.md) |
| `TestWritesThatWaitForACopyDoNotSlowIt` | Its holders were idle, so it passed even if a seat's copy trickled (ran) | It first saves a write, and that fault takes it to 47 s against 6 (ran) |
| `TestARingClosesThoughItsPeersAreUpgradedSlowly` | It gave a client that had waited 8 s more, which hid that clients searched less often for an arc's heir | That change was undone, and the test has its first form |

## Weaker for a reason

| Test | Change | Reason |
|---|---|---|
| `TestWritesThatWaitForACopyDoNotSlowIt` | The newcomer restarts on its fast line | The old form takes 10.5 s (ran). [The cause](../trickle.md) is a copy's start on 1 Mbit/s, which now has no test |
| CK2's watch | Its mark accepts a failure at the list too | An unmarked test guards the list. Of 18 seeds, 3 miss its minute, and 2 in 0.5. The worst are 105 and 65 s (ran) |
| `TestReadsAndWritesShareTheRoundsThatCommit`, `TestAWriteDoesNotWaitForTheBlockBeforeIt` | A read gets 5 ms more, and a write 1. Two blocks overlap, not three | It is the stated cost of [the beat](../one-beat.md). The old limits are missed by 1.5 and 0.2 ms (ran) |
| `TestDefaultCapacitiesHoldTheTarget` | A phone need hold only a narrow arc | It is the stated cost of [wide arcs](../wide-arcs.md) |
| `TestUploadsKeepToTheirLimitAndYield` | A busy holder sends an eighth as much | Copies [trickle](../trickle.md) |
| `TestAnUnusableMemoryIsReportedAndHarmsNoFile` | A write that cannot be noted fails | That is safer, and has its own test |
| HO7's test | It is two marked tests, and one ignores failed puts | The other builds HO7's case |
| FO3's marked test | It runs on fakes, not whole nodes | No running peer has older rules |
| The README's open losses | It counts them, and no longer names them | The known issues still name each. Nothing checks the README's account of them |

## As strict, or gone with its mechanism

| Test | Verdict |
|---|---|
| `.ci/run` | Every test and check still runs, with the same exclusions under the race detector. Some time limits of whole packages rose to an hour |
| J23's six seeds, R1442's and R1720's rates | Each keeps a bug open that its old test might no longer show. R1720's old rate passes, and J23's first seed fails (ran) |
| R1050's and J47's marks | R1050's first test is marked as in 0.5, beside a new one. J47's expects another error, of the same assertion |
| `TestOverloadIsRefusedEarlyAndEndsWithItsCause`, and the arc with too little CPU | More load, since the old was no overload. R1042's search dropped its other checks after one seed missed only that set-up |
| The nodes' splits | Same assertions. They set the width in each peer's charter |
| The planted removal "a coordinator runs what it packs" | Its code is gone. The order and packing of evidence keep their test and removal |
| Old clients, old standbys, rolling upgrades, the file of arcs' times, rules 6 as live rules | Gone with their code. The two tests of slow clocks, and digests of rules 6, are kept in new forms |
| The checker | It tries one more order, and takes the size of a split from the product |

## Gaps

Most tests were held to the old settings, so they test as much as before, and little tests the new ones. `TestScenarios`, the three failures at 48 peers, and the searching liar's full cohort run at both.
The twenty quiet minutes do not, though `audit-default` passed them at the new settings (ran once). No trial of `ringstress` has 13 standbys or 64 peers to an arc, not even `default` or `wideupgrade`. Its upgrades no longer have members, ttls and collections under load.

Not checked: that version 0.5 gave the digests of rules 6 and 7, and tests that are new. Neither `.ci/run` nor `ringstress` was run.
