# Review of changed tests, a seventh time

This covers the tests, liars, checkers and models that were changed or deleted from cbb1196b to 9a0d66f4. The reviewer wrote none of them. Verdicts come from reading, unless marked "ran".
Edits that are not listed are mechanical or stricter.

## Weaker without a good reason

| Test | What was wrong | Now |
|---|---|---|
| The ledger in `TestOverloadIsRefusedEarlyAndEndsWithItsCause` | A flood had to keep two thirds of the best rate, not 90%. The old limit passes on seeds 1 to 4, at the old load and the new (ran) | It has its 90% again. So has one app's flood, whose mark is gone |
| [J40](../bugs/J40-slow-seated-copies.md)'s test | Its successor has 13 standbys, 2 seeds for 5 and half the time, and times no copy. Copies after a storm are no faster, and no open bug said that they take twice what their lines need | Those figures are in [E32](../bugs/E32-a-seat-without-a-vote.md). No test times such copies |
| `TestTablesThatAwaitDeletionCauseNoCompaction` | It writes twice as much, with no reason given. The old form has 14 or 15 compactions, where it had 8, and 15 fails (ran) | It still catches its fault: 39 against 20, with a limit of 30 (ran). Traced: large values now lie in blob files, which a compaction does not rewrite. So 2 MB more awaits deletion after each, where it was all 6 MB, and the store spaces them out later. The test has its first workload and limit again, with small values (8 or 9, and 19 or 20 with the fault), and keeps the other |

## Weaker for a reason

| Test | Change | Reason |
|---|---|---|
| [R983](../bugs/R983-a-boasting-heir-keeps-a-busy-arc.md)'s test | A voter that boasts may keep the role, if the median write is within 480 ms | Carriers make up for its line. It keeps the role on 6, 3 and 2 Mbit/s, at 400, 522 and 518 ms (ran). Only the first is tested |
| An arc among phones is final in a minute | It loses 13 holders of 32, not of 26, so standbys are left | Without any it is [E32](../bugs/E32-a-seat-without-a-vote.md) |
| `TestTrialCopiesThatEndRestoreAnArc`, `TestAnArcThatIsOutFirstEndsAsFewCopiesAsItNeeds` | Deleted, with no successor | An arc that is out no longer returns when a copy ends. It is the stated cost of [one rule for seats](../one-rule-for-seats.md) |
| A warm account's readers | 5 round trips, not 3.5 | The old limit is marked as [LO1](../bugs/LO1-reads-wait-for-the-word.md) |
| `TestCoordinatorsFinishATransferBetweenThemselves` | It sets `NeedsReceipt` | An ordinary transfer no longer ends so, which is LO1 too |
| `word.pml`, and the liar's torn transfers | A read is never taken back only if the signer is honest. A receipt needs final yeses. Only the first attempt is read past, made firm or honestly taken back | It is the stated cost of [taking back](../taking-back.md), and keeps the search small |
| [R640](../bugs/R640-resend-told-full.md)'s 15 tests, and the planted removal "earlier results date a call" | One test replaces them. A held-up call ends after 19 minutes, not 70 s | A resend is no longer told `full`, so its original may apply |
| `TestALedgersFloodOnSlowLinesEndsWithItsCause`, marked | It checks only the time after the flood | That is what is left of R1442. The dropped checks pass in 4 runs of 4 (ran), and nothing guards them on such lines |
| `TestACoordinatorOnOneMegabitStays` | Its marked case has values of 30 kB, not 10. A case of 7 voters is new | Those of 10 kB are now saved. That they can still cost a term has no test |
| A voter that runs late | It takes 1,100 requests before it refuses, not 300 | The product's bound rose fourfold, for busy arcs that pause |
| A fast clock's first write | It probes at 46 s, not 25 | The attempt still [ends as soon](../entries.md). 25 s is kept, with a long timeout |
| Which key goes first | One case has the other answer | A busy key yields only to a rival with an eighth of its load |
| `TestRoundsThatTimeOutStopCarryingResolutions` | It allows more rounds within 250 ms | It took a client's resend for a timeout, and none is that short |

## Newly marked

| Test | Mark |
|---|---|
| `TestASeatIsFilledInTimeThoughAStormTookTheStandbys`, `TestVotersChangeAtMostTwiceThoughCopiesEndOneByOne` | E32. They passed by seat first, which is gone |
| `TestAWarmAccountsReadersWaitOnlyAsLongAsItsArcsNeed` | LO1, a new bug |
| `TestNewcomersThatLackABurstAreSeatedOnlyOnceTheyHaveIt` | It may fail as [CP2](../bugs/CP2-slow-newcomers-lag-after-a-burst.md), whose file says that it had passed by its seed. It must still serve every write |
| `TestEveryJoinAmongLiarsIsKnownInHalfAMinute` | It had to fail as J50, and now may pass. Its seeds no longer show the bug, and no others replace them |

## As strict, or gone with its mechanism

| Test | Verdict |
|---|---|
| J27's and R914's (KN16's) | Unchanged but for their marks. A new test has both at the default settings, and allows 20 s |
| `TestWritesThatWaitForACopyDoNotSlowIt` | Deleted. Two others fail if a wiped voter's copy, or one that a seat waits for, loses its priority (ran) |
| Seat first's probe, model, time limits and ranking of copies | Gone with their code. Stalled and lying newcomers, and those behind NAT, have successors. Every ring in `placement` now checks that nobody gets a vote without a copy |
| Helpers' tests, lies and games | Ported to carriers, with the same limits and numbers of seeds, and one more lie |
| Six other tests that set `NeedsReceipt` | Each needs a stranded intent or a cited certificate, which members' transfers still have. Hash locks have their own tests |
| The other floods | More load, under the same limits. R1042's long flood tries 24 seeds, not 1. The arc with too little CPU has 7% more load |
| The meter's tests, lapsed ids and recounts | They have other ops or more load, since values lie apart and ids are smaller. The assertions are the same |
| Apps' rations | Gone with their code. A test of equal bytes replaces theirs |
| MS91's and R1200's marks | MS91's builds its case. R1200's accepts less |
| The club's six tests in Go | Gone with that program. The page that replaces it has one, which keeps the check of markup |
| The checker, `.ci` and the scenarios | The checker only lists more. The others are unchanged, but for a new scenario |
| Planted removals | Two for the signed word became four for hash locks, and others are new |
| "A closing cohort signs no entries" | It now cuts only the voter's check. The old cut also freed honest coordinators, which crashed the frozen rules before a liar moved |

## Gaps

Lying coordinators in `liars` send their proposals whole, so only the game `shards` has one that lies in shards.
In `ringstress`, newcomers' minute now counts from the end of their copies, later changes of voters are not counted there, and a large ring's peers are sampled less often.

Not checked: tests that are new, and whether the marks that were removed hold on other seeds. Neither `.ci/run`, the models nor `ringstress` was run.
