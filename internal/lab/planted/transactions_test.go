package planted

import "testing"

func TestTransactionsNeedEveryRule(t *testing.T) {
	expectCaught(t, "txn", []removal{
		// Votes are final.
		{"a no raises the floor", "txn/memo.go", "m.Floor, m.Expires, m.Era = max(m.Floor, to), max(m.Expires, to), max(m.Era, p.era())", skipped, "TestARefusedAttemptNeverGetsAYes"},
		{"the floor bars an attempt", "txn/vote.go", "deadline <= p.floor()", alwaysFalse, "TestARefusedAttemptNeverGetsAYes"},
		{"an abort leaves a floor", "txn/memo.go", "m.Memo = wire.Memo{Floor: floor, Expires: floor, Era: max(m.Era, p.era())}", skipped, "TestAnAbortedAttemptNeverGetsAYesAgain"},
		{"a yes is repeated", "txn/memo.go", "m.Verdict.Yes() && m.Body == p.body", alwaysFalse, "TestAYesStaysAYesPastItsDeadline"},
		{"a pending yes never lapses", "txn/memo.go", "m.Verdict != wire.VerdictYes", alwaysTrue, "TestAYesStaysAYesPastItsDeadline"},
		{"a shared yes never lapses", "txn/memo.go", "len(m.Others) == 0", alwaysTrue, "TestAYesIsKeptUntilEveryArcHasResolvedIt"},
		{"forgetting needs the others' horizons", "txn/sweep.go", "horizonAt(evidence, p) < m.Deadline", alwaysFalse, "TestAYesIsKeptUntilEveryArcHasResolvedIt"},
		{"a horizon stops at an intent", "txn/intent.go", "horizon = min(horizon, wire.Time(binary.BigEndian.Uint64(key[prefixBytes:]))-1)", skipped, "TestAYesIsKeptUntilEveryArcHasResolvedIt"},

		// A request applies once.
		{"one yes for a request", "txn/vote.go", "worst = max(worst, obstacleOf(&wire.Lock{Body: m.Body, Born: p.age(m.Born)}, &p.cells[0].want))", skipped, "TestOnlyOneAttemptAtARequestHoldsAYes"},
		{"an outcome is repeated", "txn/vote.go", "p.repeatOutcome()", alwaysFalse, "TestTwoSealingsOfOneRequestApplyOnce"},
		{"an id is for one request", "txn/vote.go", "!p.sameRequest(m)", alwaysFalse, "TestOtherValuesUnderOneIDAreAnotherRequest"},
		{"a memo outlasts a resend's lead", "txn/memo.go", "expires = max(expires.Add(MaxLead), p.txn.Deadline.Add(Memory))", skipped, "TestAnAttemptIsRememberedWhileItOrAResendCanApply"},
		{"a memo outlasts an early attempt", "txn/memo.go", "expires = max(expires, p.txn.Birth().Add(Memory+MaxLife))", skipped, "TestAResendFromAFastClockCannotApplyLater"},
		{"no far deadline", "txn/vote.go", "p.txn.Deadline > latest && !accepted", alwaysFalse, "TestAnAttemptIsRememberedWhileItOrAResendCanApply"},
		{"a reader has no id", "txn/part.go", "p.asRead()", skipped, "TestAReadOnlyDeviceCannotTakeTheRequestIDOfAWrite"},
		{"only a signed attempt bars an id", "txn/vote.go", "heard.no && heard.signed", "(%s && heard.no || %s)", "TestAnUnsignedStepCannotBarARequestID"},

		// All of a transaction applies, or none.
		{"evidence is about its attempt", "txn/entry.go", "!isAbout(result, body)", alwaysFalse, "TestEvidenceCountsOnlyForItsOwnAttempt"},
		{"a yes covers its own arc", "txn/entry.go", "!slices.Contains(covered[:len(others)], false)", alwaysTrue, "TestAYesCoversOnlyItsOwnArc"},
		{"a resolution is for its own intent", "txn/vote.go", "m.Body != p.body", alwaysFalse, "TestAResolutionAppliesOnceAndOnlyItsOwnIntent"},
		{"a resolution applies once", "txn/vote.go", "m.Verdict != wire.VerdictYes", alwaysFalse, "TestAResolutionAppliesOnceAndOnlyItsOwnIntent"},
		{"a no aborts", "txn/vote.go", "heard.yes && !p.reads", alwaysTrue, "TestAnAbortedAttemptNeverGetsAYesAgain"},
		{"a split keeps an intent's request", "txn/intent.go", "len(all) == len(copied)", alwaysTrue, "TestNoSplitLeavesAnIntentWithoutItsRequest"},
		{"evidence has a certificate", "txn/admit.go", "return reject(wire.ReasonInvalid, \"the evidence is false: %v\", err)", skipped, "TestAdmitChecksEvidence"},
		{"evidence is what was signed", "txn/admit.go", "merkle.Proves(commit.Results, commit.ResultCount, p.Result.BareHash(), p.Index, p.Path)", alwaysTrue, "TestAdmitChecksEvidence"},
		{"evidence is from the attempt's arcs", "txn/admit.go", "citesStranger(entry.Evidence, &bodies[i], positions)", alwaysFalse, "TestNoArcSpeaksOfAnAttemptThatHasNoKeyThere"},
		{"a cohort speaks for its own arc", "txn/admit.go", "p.Result.Arc != cohort.Arc", alwaysFalse, "TestAdmitChecksEvidence"},

		// An import's room is its own, and no more than holders have.
		{"a write names its run", "txn/reservation.go", "r != nil && r.Run == run", alwaysTrue, "TestARunThatIsTakenOverCanNeitherWriteNorGiveTheRoomBack"},
		{"only its run ends a reservation", "txn/reservation.go", "found == op.Item", alwaysTrue, "TestARunThatIsTakenOverCanNeitherWriteNorGiveTheRoomBack"},
		{"an ask must ripen", "txn/reservation.go", "p.Time >= r.Since.Add(Ripening)", alwaysTrue, "TestALargeAskIsGrantedOnlyIfHoldersHaveHadTimeToRefuseIt"},
		{"a raise in a full arc is counted", "txn/reservation.go", "u.overhead.Overdraft+more > spareBytes", "(!%s && (%s) || more > spareBytes)", "TestAnAppCannotRaiseItsLevelAgainAndAgainInAFullArc"},

		// A false word gains its signer nothing, and nobody else can give one.
		{"a word needs its secret", "txn/entry.go", "slices.Contains(opened, t.Hashlocks[1+i])", alwaysTrue, "TestAWordCoversOnlyThePositionsWhoseSecretsItHas"},
		{"so does taking back", "txn/word.go", "slices.Contains(opened, t.Hashlocks[0])", alwaysTrue, "TestOnlyTheSignerGivesAWordOrTakesAYesBack"},
		{"a provisional yes proves nothing", "txn/word.go", "verdict != wire.VerdictYes || !IsProvisional(t)", alwaysTrue, "TestAProvisionalYesCommitsNothingElsewhereAndCanBeTakenBack"},
		{"a get sees past one only on a word", "txn/view.go", "!p.heard.vouched", alwaysFalse, "TestAGetSeesPastAProvisionalYesOnlyOnTheSignersWord"},
		{"a member's word does not count", "txn/word.go", "grant.Acting() == nil", alwaysTrue, "TestAWordDoesNotCountWhereThePartsMustBalance"},
		{"nor one for a loan", "txn/word.go", "op.Kind == wire.OpLend", alwaysFalse, "TestAWordDoesNotCountWhereThePartsMustBalance"},
		{"nor one for members' records", "txn/word.go", "writesRecord(op)", alwaysFalse, "TestAWordDoesNotCountWhereThePartsMustBalance"},

		// No stub is taken for a value.
		{"a vote has the values that it needs", "txn/withheld.go", "p.txn.Has(wire.Withheld)", alwaysFalse, "TestNobodyCanWithholdAValueThatIsNeeded"},
		{"so has one that takes a yes back", "txn/part.go", "p.countYeses() > 0", alwaysFalse, "TestAVoteThatTakesAYesBackFreesAllTheRoomThatItReserved"},
		{"only a vote withholds any", "txn/admit.go", "inBlock && entry.Step == wire.StepVote", alwaysTrue, "TestNobodyCanWithholdAValueThatIsNeeded"},

		// Transactions are isolated.
		{"locks conflict", "txn/lock.go", "conflicts(c.want.Mode, held.Mode)", alwaysFalse, "TestLocksExcludeEachOther"},
		{"appends conflict", "txn/lock.go", "a == wire.ModeAppend", alwaysFalse, "TestLocksExcludeEachOther"},
		{"an absent key may be pending", "txn/lock.go", "c.checksExists && c.head.Kind == wire.KindAbsent", alwaysFalse, "TestLocksExcludeEachOther"},
		{"an absent key keeps its lock", "txn/part.go", "len(c.head.Locks) > 0", alwaysFalse, "TestAnAbsentKeyIsLockedToo"},
		{"escrow keeps the new bounds", "txn/lock.go", "low < c.want.Low || high > c.want.High", alwaysFalse, "TestEscrowKeepsTheBoundsOfANewAdd"},
		{"escrow keeps the pending bounds", "txn/lock.go", "low-min(held.Delta, 0) < held.Low", alwaysFalse, "TestEscrowSaysYesOnTheWorstOutcomeAndNoOnTheBest"},
		{"escrow shows no balance", "txn/part.go", "result.Version, result.Number = 0, 0", skipped, "TestEscrowSaysYesOnTheWorstOutcomeAndNoOnTheBest"},
		{"a version never goes back", "txn/vote.go", "c.head.Version = max(c.head.Version, before[i])", skipped, "TestAGetSeesPastDecidedIntents"},
		{"a get waits for an intent", "txn/query.go", "changing(&c.head)", alwaysFalse, "TestTheLastArcHoldsNoIntent"},
		{"a listing waits for an intent", "txn/query.go", "ok = !changing(&head)", skipped, "TestNoListingPassesAnIntent"},
		{"an arc answers for its own keys", "txn/query.go", "!arc.Contains(at)", alwaysFalse, "TestAnArcAnswersOnlyForItsOwnKeys"},
		{"a listing foresees nothing", "txn/view.go", "slices.ContainsFunc(q.Ops, waitsForBlock)", alwaysFalse, "TestAListingDoesNotRestOnAnEarlierGet"},
		{"a read gets one yes", "txn/vote.go", "if p.result.Shared {\n\t\t\tp.closeMemos()\n\t\t}", skipped, "TestAReadAcrossArcsGetsOneYesFromEach"},
		{"a read within an arc is no vote", "txn/entry.go", "!isVote(result, t, c.Arc, others)", alwaysFalse, "TestAReadWithinAnArcIsNoVoteOnceThatSplits"},

		// No entry of a collection is passed unseen.
		{"an entry gets its id on arrival", "txn/part.go", "stamp = p.nextStamp()", skipped, "TestNoCursorOrTrimPassesAnEntryThatCommitsLate"},
		{"and no other gets it", "txn/vote.go", "p.stamps += uint64(len(p.txn.Ops)) - 1", skipped, "TestNoCursorOrTrimPassesAnEntryThatCommitsLate"},
		{"a trim names an id that was given", "txn/collection.go", "op.Item > c.before.Version", alwaysFalse, "TestATrimDropsOnlyWhatItsSenderCouldHaveSeen"},
		{"only a collection's trims share", "txn/vote.go", "p.meetKinds()", skipped, "TestATrimOfAListStillHasItAlone"},
		{"no get foresees an id", "txn/view.go", "v.meetsInserts(q)", alwaysFalse, "TestNoGetIsShownAnIDThatABlockHasYetToGive"},

		// Every holder computes the same, and no request stops one.
		{"failures have one order", "txn/entry.go", "failed.outweighs(heard.failed)", alwaysTrue, "TestNoOrderOrPackingOfEvidenceChangesABlock"},
		{"a size meets no spending", "txn/keys.go", "hasRecordMark(idOf(near, 1))", alwaysFalse, "TestNoTwoKindsOfStoredKeyMeetWhateverIDsASenderPicks"},
		{"a read blames its arc", "txn/view.go", "defer Blame(v.At.Arc)", skipped, "TestJunkInAnyRecordIsOnlyItsArcsFault"},

		// Results are of one instant.
		{"an unsuited op locks its keys", "txn/vote.go", "failed.verdict == wire.VerdictWrongKind", alwaysFalse, "TestAnUnsuitedOpKeepsItsKeyAsItIsUntilTheOtherArcsHaveVoted"},
		{"and never commits", "txn/vote.go", "heard.yes && verdict.No()", alwaysFalse, "TestNoEvidenceAppliesTheOpsBeforeAnUnsuitedOne"},
		{"nor holds any amount", "txn/intent.go", "want.Delta, want.Low, want.High = 0, math.MinInt64, math.MaxInt64", skipped, "TestRandomTransfersConserveTheirSumBesideRefusedOnes"},
		{"no length passes an insert", "txn/part.go", "c.sharesWithInserts()", alwaysFalse, "TestAWriteGivesNoLengthWhileAnotherInsertIsPending"},
		{"earlier ttls are listed", "txn/chores.go", "b.advanceDue()", skipped, "TestALastPageWaitsForAnOverdueKeyAmongAnyNumberOfTTLs"},
		{"a recounted ttl is a change", "txn/expiry.go", "own.head.Version = b.nextStamp() - 1", skipped, "TestATTLThatIsCountedAfreshGivesItsKeyANewVersion"},
		{"an undone leap is forgotten", "txn/expiry.go", "b.timeline.Lapsed > b.Clocks.Fast.Add(MaxEarly)", alwaysFalse, "TestAShortLeapThatIsUndoneMakesNoNewDateOverdue"},
		{"but not for a backup", "txn/expiry.go", "op.Awaits != wire.RestoredDate", alwaysTrue, "TestAnImportCannotBringAKeyBackUnderSlowClocks"},
		{"no hold comes from the future", "txn/pin.go", "pin.Began <= now", alwaysTrue, "TestAHoldFromAFalseLeapLetsNoGetSeeAnOverdueKey"},

		// Budgets bind, and bill only their own member.
		{"only a signed step bills", "txn/memo.go", "p.signedByGrantee()", alwaysTrue, "TestOnlyASignedStepBillsAMember"},
		{"refusals can share a mark", "txn/memo.go", "p.barWithOthers()", alwaysFalse, "TestPastItsBudgetAMemberIsToldFullAndItsRefusalsTakeNoRoom"},
		{"an edit counts", "txn/member_budget.go", "growth = max(growth, own)", skipped, "TestTakingOverAnothersKeyCountsAgainstTheBudget"},
		{"a count outlasts its grant", "txn/member_budget.go", "s.Stored > 0", alwaysFalse, "TestANewGrantRemembersWhatItsMemberHasStored"},
		{"an intent's charge is stored", "txn/intent.go", "!p.txn.Acting.ByMember()", alwaysTrue, "TestASplitUnderAnIntentLeaksNoneOfItsMembersBudget"},
		{"a denial outlasts a new grant", "txn/part.go", "p.barUngranted(c)", skipped, "TestAWriteThatWasDeniedDoesNotApplyWhenTheGrantReturns"},
		{"an app can be refused", "txn/memo.go", "p.borrowsProbesRoom()", alwaysFalse, "TestAnAppThatIsFarOverALoweredQuotaIsToldFullAndCanWithdraw"},
		{"a delete needs no room", "txn/room.go", "p.onlyErases(results)", alwaysFalse, "TestAnAppWithNoRoomForRequestsCanStillDeleteSmallKeys"},

		// Time may go back.
		{"a leap is not settled at once", "txn/settle.go", "now > u.Settled.Add(smallStep)", alwaysFalse, "TestALeapInTimeForgetsNoRequest"},
		{"a leap does not count at once", "txn/timeline.go", "by > step", alwaysFalse, "TestNoLeapsCutAMemoryShort"},
		{"going back begins an era", "txn/timeline.go", "now.Add(MaxSkew) < t.Highest", alwaysFalse, "TestAnAttemptFromALeapIsVoidInEveryPartOfTheArc"},
		{"a split keeps the era", "txn/timeline.go", "t.stored[1] > 0", alwaysTrue, "TestAnAttemptFromALeapIsVoidInEveryPartOfTheArc"},
		{"a no in a leap is stored", "txn/vote.go", "p.Time > deadline && (p.entry.Step == wire.StepVote || p.heard.signed)", alwaysFalse, "TestANoDuringALeapInTimeStaysANo"},
		{"a late no needs settled time", "txn/settle.go", "u.Settled = max(u.Settled, now)", skipped, "TestTimeNeverGoesBackPastANoThatLeftNoTrace"},

		// Only what a card allows is done, and that is bounded.
		{"the signature holds", "txn/admit.go", "!g.trust.Holds(g.claims...)", alwaysFalse, "TestAdmitChecksLimitsAndSignatures"},
		{"the signature covers the transaction", "txn/admit.go", "!covers(entry.Signed.Bodies, &bodies[i])", alwaysFalse, "TestAdmitChecksLimitsAndSignatures"},
		{"the card is checked", "txn/admit.go", "return reject(wire.ReasonDenied, \"%v\", err)", skipped, "TestAdmitKeepsADeviceToItsCard"},
		{"the card is the app's", "txn/validate.go", "grant.Card.App != t.App", alwaysFalse, "TestAdmitChecksLimitsAndSignatures"},
		{"a reader does not write", "txn/validate.go", "device.ReadOnly", alwaysFalse, "TestAdmitKeepsADeviceToItsCard"},
		{"a device keeps to its groups", "txn/validate.go", "!slices.Contains(device.Groups, name.Group)", alwaysFalse, "TestAdmitKeepsADeviceToItsCard"},
		{"a block's work is bounded", "txn/block.go", "b.proposed && b.overfull()", alwaysFalse, "TestVotersRefuseABlockThatGoesOnTooLong"},
		{"a step's work is bounded", "txn/meter.go", "b.layer.work-start > blockWork", alwaysFalse, "TestOneStepDoesBoundedWork"},
		{"a block's signatures are bounded", "txn/admit.go", "count > blockTxns", alwaysFalse, "TestVotersRefuseABlockWithTooManySignatures"},
		{"intents reserve room", "txn/intent.go", "p.reserveRoom(+1)", skipped, "TestPendingIntentsCannotPassTheQuota"},
	})
}

func TestSendersNeedEveryRule(t *testing.T) {
	expectCaught(t, "commit", []removal{
		{"a write is not dated far ahead", "commit/clock.go", "t <= certified.Add(lead)", alwaysTrue, "TestAClockThatIsFarOutCostsNoAttempt"},
		{"a call's attempts are dated together", "commit/clock.go", "t <= w.until", alwaysTrue, "TestAWriteAppliesOnceWhateverTheClocksDo"},
		{"another arc's era needs a settled time", "commit/clock.go", "r.era == d.era", alwaysTrue, "TestAnotherArcsEraDoesNotSaveAnAttemptFromALeap"},
		{"a jump in time ages a call", "commit/clock.go", "jump > txn.MaxSkew", alwaysFalse, "TestAResendByANewClientAppliesOnceIfBothClocksStop"},
		{"a refusal is no vote", "commit/run.go", "r.doubt = true", skipped, "TestACardThatExpiresBeforeALostReceiptHidesNoWrite"},
		{"an early attempt may still apply", "commit/run.go", "r.doubt = r.doubt || !result.Verdict.No() || result.Verdict == wire.VerdictTooOld", skipped, "TestFullIsNotFinalWhileAnEarlyAttemptIsAbroad"},
		{"an unanswered attempt may still apply", "commit/run.go", "a.sent", alwaysFalse, "TestNoIntentIsPlacedWhileAnotherArcIsOut"},
	})
}

func TestCouriersNeedEveryRule(t *testing.T) {
	expectCaught(t, "courier", []removal{
		{"a receipt is checked", "courier/proof.go", "cohort.CheckReceipt(c.trust, m) != nil", alwaysFalse, "TestForgedProofsAreNeverDelivered"},
		{"answers are checked", "courier/proof.go", "cohort.CheckAnswers(c.trust, m) != nil", alwaysFalse, "TestForgedProofsAreNeverDelivered"},
		{"a shared nonce covers the query", "courier/proof.go", "merkle.Proves(s.Root, s.Count, s.Query, s.Index, s.Path)", alwaysTrue, "TestASharedAnswerCountsOnlyIfItsNonceCameFromTheReadersQuery"},
		{"a shared answer is to that query", "courier/proof.go", "shared.Hash() == p.Answer.Query", alwaysTrue, "TestASharedAnswerCountsOnlyIfItsNonceCameFromTheReadersQuery"},
		{"the cohort holds the position", "courier/proof.go", "!cohort.Arc.Contains(at)", alwaysFalse, "TestAnotherArcsCohortProvesNothing"},
		{"no later cohort is known", "courier/proof.go", "newest.Outranks(cohort.Cohort)", alwaysFalse, "TestForgedProofsAreNeverDelivered"},
		{"a receipt's results were signed", "lineage/quorum.go", "merkle.Proves(commit.Results, commit.ResultCount, p.Result.Hash(), p.Index, p.Path)", alwaysTrue, "TestForgedProofsAreNeverDelivered"},
		{"the answers were signed", "lineage/quorum.go", "merkle.Proves(vote.Answers, vote.Count, p.Answer.Hash(), p.Index, p.Path)", alwaysTrue, "TestForgedProofsAreNeverDelivered"},
		{"a refusal needs more than f", "courier/refusal.go", "by.count() < r.witnesses()", alwaysFalse, "TestARefusalNeedsMoreThanFVoters"},
	})
}

func TestLineagesNeedEveryRule(t *testing.T) {
	expectCaught(t, "lineage", []removal{
		{"enough voters signed", "lineage/quorum.go", "count < need", alwaysFalse, "TestRepeatedOrMisattributedSignaturesAreRefused"},
		{"the signatures are true", "lineage/quorum.go", "!t.Verify(claims...)", alwaysFalse, "TestRepeatedOrMisattributedSignaturesAreRefused"},
		{"the proof names its cohort", "lineage/quorum.go", "named != c.ID", alwaysFalse, "TestVotersSignForOneCohortAtATime"},
		{"a peer has one seat", "lineage/cohort.go", "indexOf(members[:i], members[i].ID) >= 0", alwaysFalse, "TestRepeatedOrMisattributedSignaturesAreRefused"},
		{"a path begins at an anchor", "lineage/learn.go", "anchored(d.trust, id, cohort.Arc.Start)", alwaysTrue, "TestInventedCohortsAreRefused"},
		{"each link is signed", "lineage/learn.go", "if err := cohort.checkEnd(t, link); err != nil {\n\t\t\treturn err\n\t\t}", skipped, "TestALinkNeedsItsCertificate"},
		{"each link is vouched for", "lineage/learn.go", "!vouches(&links[i-1], link, goal.Epoch+stretchEpochs)", alwaysFalse, "TestInventedCohortsAreRefused"},
		{"the last link names the cohort", "lineage/learn.go", "!names(links, goal.ID)", alwaysFalse, "TestInventedCohortsAreRefused"},
		{"more than f vouch", "lineage/path.go", "shared > old.Faults()", alwaysTrue, "TestInventedCohortsAreRefused"},
		{"no skip over a split or a recovery", "lineage/path.go", "a.Arc == b.Arc && a.Generation == b.Generation", alwaysTrue, "TestInventedCohortsAreRefused"},
		{"no skip over a young stretch", "lineage/path.go", "link.Cohort.Epoch+draftEpochs < epoch", alwaysTrue, "TestInventedCohortsAreRefused"},
		{"a retired cohort is not learnt", "lineage/learn.go", "if Retired(d.trust, goal) {\n\t\treturn nil, nil, errors.New(\"the cohort is older than the newest checkpoint\")\n\t}", skipped, "TestACheckpointRetiresEarlierCohorts"},
		{"a retired cohort is not kept", "lineage/directory.go", "!proved.Follows(d.trust)", alwaysFalse, "TestACheckpointRetiresEarlierCohorts"},
		{"a directory never moves back", "lineage/directory.go", "old.Outranks(proved.Cohort)", alwaysFalse, "TestAClientSleepsThroughAThousandHandoffs"},
		{"an heir is of the same arc", "lineage/heirs.go", "!c.Arc.Covers(next.Arc.Arc)", alwaysFalse, "TestACohortHandsOverOnlyItsOwnArcAndGeneration"},
		{"a path follows the last seat", "lineage/seats.go", "d.binds(s, goal)", alwaysFalse, "TestAFormerVoterBelievesNoPathThatGoesRoundItsSeat"},
	})
}
