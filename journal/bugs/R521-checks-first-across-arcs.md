# R521: across arcs, a failed check could be reported as `invalid`

**Fixed.** A transaction had a check that fails in one arc, and an `add` to a value in another. 22 of 40 got `invalid`. Of 40 ids that were sent four times at once, 12 got both outcomes. Nothing was applied.

**Cause.** An attempt ended at the first no, and the client then had the other arcs [store that one](R354-failed-ids.md) in place of their own. Two sendings did so in opposite directions.
A coordinator's shortcut, or a finisher, could do the same.

**Fix.** A failed check outweighs an op that does not suit its key. A client or finisher that hears of such an op waits for the other arcs' votes, as it would after a yes (`commit/attempt.go`).
The client reports `invalid` only once each of them has stored it (`commit/failure.go`). A gate takes no shortcut from it. Nothing can apply meanwhile, since one arc has said no. No block's results change.

**What failed.** The first fix waited only 1.5 s, and then reported `invalid` though the check's arc had not stored it. A tester of that fix locked the checked key, and 12 of 20 ids got `check_failed` on a resend 15 s later.
Sharing the failure at that point would not help with a silent arc, and a client cannot tell a failure that was reported from one that was only remembered. So the limit went.

**Tests.** `internal/commit/precedence_test.go` and `precedence_resend_test.go`. All three testers' scripts were run again.

**Cost.** Such a transaction needs all its arcs, as one that commits does. If one is silent, keeps a key locked or is too far behind in time, the answer is `unavailable` or `outcome_unknown`, usually at the timeout, and keys in its other arcs stay locked meanwhile.

**Across an upgrade.** Rules 3 and 4 store no other arc's failure, and clients before version 0.3 did not wait. So a request could be `invalid` in one arc alone, and its resend fail a check in another, under any later rules.
For 91 minutes after its first block under rules 6, an arc that had data therefore says that its refusals are in doubt (`txn/inherited.go`). The client then asks all the request's arcs what earlier rules stored, which is never replaced (`commit/inherited.go`).
It reports that failure, or the new refusal if there is none. If two were stored, or an arc is silent, it reports `outcome_unknown`. `full` and `too_large` are held back in the same way. [The design record](../frozen-rules.md) has the options.

**Its tests.** `TestAResendAgreesThoughEarlierRulesJudgedItFirst`, `TestAResendIsLeftOpenWhileTheArcThatRefusedItBeforeTheUpgradeIsOut`, `TestAResendIsLeftOpenIfEarlierRulesStoredTwoFailures`,
`TestAResendOfWhatFailedBeforeTheUpgradeIsNotToldFull`. `TestABlockThatOnlySomeVotersHadAppliedComesOutTheSameOnAll` resends what each release's own peers refused.

Two more cases were [R733](R733-another-refusal-across-the-upgrade.md).
