package planted

import "testing"

func TestEvidenceNeedsEveryRule(t *testing.T) {
	expectCaught(t, "evidence", []removal{
		{"more than f witnesses", "evidence/evidence.go", "len(m.Witnesses) <= cohort.Faults()", alwaysFalse, "TestNeglectNeedsMoreThanFVoters"},
		{"a witness counts once", "evidence/evidence.go", "seats&(1<<seat) != 0", alwaysFalse, "TestNeglectNeedsMoreThanFVoters"},
		{"a retired cohort bears no witness", "evidence/book.go", "lineage.Retired(b.trust, cohort)", alwaysFalse, "TestARetiredCohortBearsNoWitness"},
	})
}

func TestSafetyNeedsEveryRule(t *testing.T) {
	const core, vote, timeout, read, restart = "safety/safety.go", "safety/vote.go", "safety/timeout.go", "safety/read.go", "safety/restart.go"
	expectCaught(t, "safety", []removal{
		{"rounds rise", vote, "!round.After(v.promises.Voted)", alwaysFalse, "TestRoundsRise"},
		{"a vote is remembered", vote, "v.promises.Voted = round", skipped, "TestRoundsRise"},
		{"no vote after a timeout", vote, "round.Term < v.Promised()", alwaysFalse, "TestNoVoteInATermThatWasLeft"},
		{"a timeout is never taken back", timeout, "end.Term <= v.Promised()", alwaysFalse, "TestNoVoteInATermThatWasLeft"},
		{"a certificate has q true signatures", core, "v.cohort.CheckCert(v.trust, cert)", noError, "TestTheParentIsCertified"},
		{"the certificate is an ancestor's", vote, "b.Parent != last.Block", alwaysFalse, "TestTheNamedCertificateIsAnAncestors"},
		{"heights count up", vote, "b.Height != last.Height+1", alwaysFalse, "TestABlockIsTheChildOfTheCertifiedOne"},
		{"a block lies within the window", vote, "len(path) > v.Window()", alwaysFalse, "TestAWindowOfBlocksMayBeInFlight"},
		{"old rules have a window of 1", core, "v.cohort.Rules < windowRules", alwaysFalse, "TestOldRulesKeepOneBlockInFlight"},
		{"a term opens from a certified block", vote, "i > 0", alwaysFalse, "TestOnlyThePathsFirstBlockMayOpenATerm"},
		{"a vote extends the last", vote, "!v.continues(j)", alwaysFalse, "TestAVoteExtendsTheLast"},
		{"or a certificate as high", vote, "!v.promises.Voted.After(RoundOf(j.base.record))", alwaysTrue, "TestAVoteExtendsTheLast"},
		{"the last block signed is stored", vote, "v.promises.Last = j.block().hash", skipped, "TestAVoteExtendsTheLast"},
		{"a named certificate is that block's", core, "known.Vote.Block == cert.Vote.Block", alwaysTrue, "TestARecentCertificateNeedOnlyBeNamed"},
		{"and that round's", core, "known.Vote.Round == cert.Vote.Round", alwaysTrue, "TestARecentCertificateNeedOnlyBeNamed"},
		{"a term opens at step 0", vote, "b.Round.Step != 0", alwaysFalse, "TestNoRoundIsSkippedWithinATerm"},
		{"a term opens after its parent's", vote, "b.Round.Term <= last.Round.Term", alwaysFalse, "TestNoRoundIsSkippedWithinATerm"},
		{"a term's first vote needs timeouts", vote, "v.opens(timeouts, b.Round.Term, last.Round)", alwaysTrue, "TestAVoterThatJoinsATermLateChecksItsOpening"},
		{"a term extends the highest timeout", timeout, "high.After(parent)", alwaysFalse, "TestATermOpensOnlyFromItsTimeouts"},
		{"timeouts have q true signatures", timeout, "v.cohort.CheckQuorum(v.trust, &proof.Timeouts, v.cohort.Quorum(), digest) == nil", alwaysTrue, "TestATermOpensOnlyFromItsTimeouts"},
		{"only a block of the same term is committed", vote, "j.base.record.Vote.Round.Term == j.block().record.Round.Term", alwaysTrue, "TestAVoteCommitsOnlyABlockOfItsOwnTerm"},
		{"a vote commits the named block", vote, "named.Block, named.Between = j.base.record.Vote.Block, uint8(len(j.path)-1)", skipped, "TestAVoteCommitsTheNamedBlockAndSaysHowFarBelowItIs"},
		{"a vote raises the highest certificate", vote, "v.Raise(j.base)", skipped, "TestATimeoutReportsTheParentOfEveryBlockSigned"},
		{"the highest certificate never falls", core, "c.record.Vote.Round.After(v.HighRound())", alwaysTrue, "TestATimeoutReportsTheParentOfEveryBlockSigned"},
		{"promises are saved", core, "v.store.Save(&v.promises)", skipped, "TestNothingIsSignedBeforeItsPromiseIsOnTheDisk"},
		{"signing waits for the sync", core, "v.store.AfterSync", calledAtOnce, "TestNothingIsSignedBeforeItsPromiseIsOnTheDisk"},
		{"a vote on a new certificate waits too", vote, "RoundOf(j.base.record) == v.rested", alwaysTrue, "TestOnlyTheFirstVoteOnACertificateWaitsForTheDisk"},
		{"and a term's first", vote, "b.Round.Term == v.rested.Term", alwaysTrue, "TestATermsFirstVoteWaitsForTheDisk"},
		{"a term end names its cohort", timeout, "end.Cohort != v.cohort.ID", alwaysFalse, "TestOnlyMoreThanFComplaintsEndATerm"},
		{"a term end has f + 1 complaints", timeout, "v.cohort.CheckQuorum(v.trust, &end.Complaints, v.cohort.Faults()+1, func(int) wire.Hash { return digest })", noError, "TestOnlyMoreThanFComplaintsEndATerm"},
		{"a certificate is of this epoch", core, "c.record.Vote.Cohort == v.cohort.ID", alwaysTrue, "TestAnotherEpochsProofsCountForNothing"},
		{"a block is of this epoch", vote, "j.cohort != v.cohort.ID", alwaysFalse, "TestAnotherEpochsProofsCountForNothing"},
		{"a halted voter has no seat", core, "c.Halted", alwaysFalse, "TestAHaltedOrClosedVoterSignsNothing"},
		{"closing drops waiting signatures", core, "return // closed meanwhile\n", skipped, "TestAHaltedOrClosedVoterSignsNothing"},
		{"a countersignature needs the block", vote, "RoundOf(c.record).After(v.HighRound())", alwaysFalse, "TestACountersignatureNeedsTheBlock"},

		{"nothing is signed during a restart", core, "!v.restart.done", alwaysFalse, "TestNothingIsSignedUntilASuperMajorityHasAnswered"},
		{"a restart needs q answers", restart, "met < v.cohort.Quorum()", alwaysFalse, "TestNothingIsSignedUntilASuperMajorityHasAnswered"},
		{"an answer names its probe", restart, "standing.Probe != r.probe", alwaysFalse, "TestOnlyFreshTrueAnswersOfVotersCount"},
		{"an answer is signed", restart, "trust.Verify(claim)", alwaysTrue, "TestOnlyFreshTrueAnswersOfVotersCount"},
		{"an answer's term end is true", restart, "v.checkEnd(end) != nil", alwaysFalse, "TestOnlyFreshTrueAnswersOfVotersCount"},
		{"a voter answers once", restart, "r.done || !v.cohort.Has(standing.Voter) || v.gaveWord(seat)", alwaysFalse, "TestARestartCatchesUpWithASuperMajority"},
		{"a sighting is no word", restart, "signedAs(v.trust, purposeStanding, standing)", alwaysTrue, "TestASightingShowsCertificatesAndAddsNoWord"},
		{"no timeout during a restart", timeout, "v.maySign() != nil", alwaysFalse, "TestNoTimeoutIsSignedDuringARestart"},
		{"no vote below a known commit", vote, "j.block().record.Height <= v.committed", alwaysFalse, "TestNothingIsSignedBelowAKnownCommit"},
		{"nor any read", read, "v.committed > s.Height+uint64(len(s.Certified))", alwaysFalse, "TestNothingIsSignedBelowAKnownCommit"},
		{"a restart catches up", restart, "high.After(v.HighRound())", alwaysFalse, "TestARestartCatchesUpWithASuperMajority"},
		{"a restarted voter sits out", vote, "!round.After(v.restart.floor)", alwaysFalse, "TestARestartedVoterSitsOutTwoWindows"},
		{"for a second window", restart, "sitOut += uint64(v.Window())", skipped, "TestARestartedVoterSitsOutTwoWindows"},
		{"a restart learns of new terms", restart, "r.term = end.Term", skipped, "TestARestartedVoterSitsOutTheStartOfANewTerm"},
		{"a blank voter does not count itself", restart, "!v.promises.Blank", alwaysTrue, "TestABlankVoterGivesNoWordUntilItHasRecovered"},
		{"nor an answer in its own name", restart, "standing.Voter == r.probe.Asker", alwaysFalse, "TestABlankVoterGivesNoWordUntilItHasRecovered"},
		{"a blank voter answers no probe", restart, "v.seat < 0 || v.promises.Blank", alwaysFalse, "TestABlankVoterGivesNoWordUntilItHasRecovered"},
		{"a blank voter signs no timeout", timeout, "v.promises.Blank", alwaysFalse, "TestABlankVoterGivesNoWordUntilItHasRecovered"},
		{"a blank voter waits for what it may have forgotten", restart, "v.restart.forgotten.After(v.HighRound())", alwaysFalse, "TestABlankVotersOldVoteForksNothing"},
		{"and until then opens no term", vote, "v.restart.forgotten.After(base)", alwaysFalse, "TestABlankVotersOldVoteForksNothing"},
		{"and signs no read", read, "v.promises.Blank", alwaysFalse, "TestABlankVoterGivesNoWordUntilItHasRecovered"},
		{"no term opens below the lock", vote, "v.locked.After(base)", alwaysFalse, "TestABlankVotersOldTimeoutForksNothing"},
		{"a read locks too", read, "v.lock(basis.round)", skipped, "TestNoTermOpensBelowACertificateThatAVoteOrAReadRestedOn"},
		{"an epoch inherits only a finished restart", restart, "v.restart.done && c.Cohort.Previous == v.cohort.ID", alwaysTrue, "TestOnlyAnEpochThatBeganAfterTheRestartNeedsNone"},
		{"and only if it began later", restart, "c.Cohort.Start.Height > v.restart.height", alwaysTrue, "TestOnlyAnEpochThatBeganAfterTheRestartNeedsNone"},

		{"a read waits for a write that touches it", read, "b.Touches(query)", alwaysFalse, "TestNoReadIsSignedPastACertifiedWrite"},
		{"no read at or past an epoch's end", read, "len(b.record.Next) > 0", alwaysFalse, "TestNoReadIsSignedAtOrPastTheEndOfTheEpoch"},
		{"unapplied blocks are a chain", read, "b.record.Parent != last", alwaysFalse, "TestAReadAccountsForEveryCertifiedBlock"},
		{"they reach the highest certificate", read, "last == end", alwaysTrue, "TestAReadAccountsForEveryCertifiedBlock"},
		{"an answer names its query", read, "answers[i].Query = queries[i].Hash()", skipped, "TestAReadSignsTheAnswerToItsOwnQuery"},
		{"every answer has a query", read, "len(answers) != len(queries)", alwaysFalse, "TestAReadSignsTheAnswerToItsOwnQuery"},
		{"a read names its block", read, "vote.Block = basis.hash", skipped, "TestAReadNamesItsBlock"},
		{"a read syncs that block's certificate", read, "basis.round.After(v.synced)", alwaysFalse, "TestAReadOfAnUncommittedBlockWaitsForItsCertificateToBeSynced"},
		{"before the voter leaves its term", read, "term < v.Promised()", alwaysFalse, "TestAnUncommittedBlockIsReadOnlyInItsOwnTerm"},
		{"or sees a later one", read, "term != v.HighRound().Term", alwaysFalse, "TestAnUncommittedBlockIsReadOnlyInItsOwnTerm"},
		{"the voter signed that block or a descendant", read, "!includes(s.Signed, b.hash)", alwaysFalse, "TestAnUncommittedBlockIsReadOnlyByThoseThatSignedItsChain"},
		{"by its own record", read, "!s.leadsTo(s.Signed, v.promises.Last)", alwaysFalse, "TestAnUncommittedBlockIsReadOnlyByThoseThatSignedItsChain"},
	})
}

func TestAVoterNeedsEveryCheckOfABlock(t *testing.T) {
	const vote, broken = "replica/vote.go", "TestABlockThatBreaksARuleGetsNoVote"
	expectCaught(t, "lab/liars", []removal{
		{"time never goes back", vote, "b.Time < parent.Time", alwaysFalse, broken},
		{"time is not ahead", vote, "b.Time > now.Add(maxClockLead+r.putBack())", alwaysFalse, broken},
		{"time is not far behind", vote, "b.Time < now.Add(-maxClockLag)", alwaysFalse, "TestEntriesDatedLongAgoGetNoVote"},
		{"full needs evidence", vote, "r.Owner.AllowsFull(r)", alwaysTrue, broken},
		{"a block has a greatest size", vote, "len(wire.Bytes(b)) > blocklog.MaxBlockBytes", alwaysFalse, broken},
		{"an ending is judged", vote, "r.judgeEnding(b, parent)", noError, broken},
		{"nothing follows an ending", vote, "parent.Heirs != nil", alwaysFalse, "TestNothingIsWrittenAfterTheBlockThatEndsAnEpoch"},
		{"uncommitted entries are bounded", vote, "r.log.PiledUp(parent)", alwaysFalse, "TestCertifiedBlocksDoNotPileUp"},
		{"a read's resolutions are admitted", "reads/sign.go", "unproved != nil", alwaysFalse, "TestAReadRestsOnlyOnProvedResolutions"},
		{"results are the certified ones", "replica/commit.go", "last.Confirms(cert.Vote.Commit)", alwaysTrue, "TestAHolderWhoseResultsDifferStops"},
		{"a lost block is given up", "blocksync/fetcher.go", "f.misses < doubtedAfter", alwaysTrue, "TestACertificateOfAShedBlockDoesNotStopRestarts"},
		{"strangers get no blocks", "blocksync/fetcher.go", "f.Admits(from)", alwaysTrue, "TestAPeerWithNoPlaceInAnArcIsNotGivenItsData"},
	})
}

func TestFetchingNeedsEveryRule(t *testing.T) {
	const taken = "TestOnlyBlocksThatACertificateProvesAreTaken"
	const pruned = "TestASnapshotIsNeededOnlyIfEnoughVotersHavePrunedACommittedBlock"
	expectCaught(t, "blocksync", []removal{
		{"fetched blocks are a chain", "blocksync/stretch.go", "b.Parent != s.blocks[len(s.blocks)-1].Hash()", alwaysFalse, taken},
		{"a certificate proves its own block", "blocksync/stretch.go", "b.Hash() == hash", alwaysTrue, taken},
		{"only a committed block is pruned", "blocksync/chain.go", "f.committed > f.Log.Root().Height", alwaysTrue, pruned},
		{"it takes f + 1 to say so", "blocksync/chain.go", "bits.OnesCount64(f.pruned) >= min(f.Cohort.Faults()+1, len(f.sources()))", alwaysTrue, pruned},
	})
}
