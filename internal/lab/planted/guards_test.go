package planted

import "testing"

func TestReplicasNeedEveryGuard(t *testing.T) {
	expectCaught(t, "replica", []removal{
		{"an ending is judged", "replica/vote.go", "r.judgeEnding(b, parent)", noError, "TestAnEndingHasNoEntries"},
		{"an ending has no entries", "replica/ending.go", "len(b.Entries) > 0", alwaysFalse, "TestAnEndingHasNoEntries"},
		{"its members are approved", "replica/ending.go", "r.Owner.CheckEnding(r, b)", noError, "TestAnEndingNeedsItsMembersApproved"},
		{"its cohorts cover the arc", "replica/ending.go", `return nil, errors.New("the next cohorts do not cover the arc")`, skipped, "TestTheNextCohortsCoverTheArc"},
		{"a handoff keeps the arc", "replica/ending.go", "drafts[0].Arc.Arc == arc", alwaysTrue, "TestTheNextCohortsCoverTheArc"},
		{"a split has the lower half", "replica/ending.go", "drafts[0].Arc.Arc == halves[0]", alwaysTrue, "TestTheNextCohortsCoverTheArc"},
		{"a split has the upper half", "replica/ending.go", "drafts[1].Arc.Arc == halves[1]", alwaysTrue, "TestTheNextCohortsCoverTheArc"},
		{"a split waits until it can be made", "replica/ending.go", `return nil, errors.New("the arc cannot split just now")`, skipped, "TestASplitWaitsForItsCensus"},
		{"the first coordinator is not chosen", "replica/ending.go", "cohort.First != r.proposersSeat(cohort, b)", alwaysFalse, "TestACoordinatorCannotChooseTheNextOne"},
		{"rules never go back", "replica/ending.go", "cohort.Rules < r.cohort.Rules", alwaysFalse, "TestRulesNeverGoBack"},
		{"the next cohort is well formed", "replica/ending.go", "return nil, err\n", skipped, "TestTheNextCohortIsWellFormed"},
		{"the next cohort starts here", "replica/ending.go", "expected[i].Hash() != b.Next[i].Hash()", alwaysFalse, "TestTheNextCohortStartsWhereThisOneEnds"},
		{"only a voter abridges", "replica/messages.go", "r.cohort.Seat(from) < 0", alwaysFalse, "TestOnlyAVoterIsHeardInAnAbridgedMessage"},
	})
}

func TestAdmissionNeedsEveryGuard(t *testing.T) {
	expectCaught(t, "txn", []removal{
		{"an entry is not empty", "txn/admit.go", "len(signed.Txns) == 0", alwaysFalse, "TestAnEntryHoldsOneBatchAtMost"},
		{"an entry is one batch", "txn/admit.go", "len(signed.Txns) > MaxBatch", alwaysFalse, "TestAnEntryHoldsOneBatchAtMost"},
		{"a signature covers one batch", "txn/admit.go", "len(signed.Bodies) > MaxBatch", alwaysFalse, "TestAnEntryHoldsOneBatchAtMost"},
		{"an entry fits in a block", "txn/admit.go", "entry.Msgsize() > MaxBlockBytes", alwaysFalse, "TestAnEntryFitsInABlock"},
		{"only a vote has a grant", "txn/admit.go", "signed.Grant != wire.Grant{}", alwaysFalse, "TestOnlyAVoteIsSigned"},
		{"only a vote has bodies", "txn/admit.go", "len(signed.Bodies) > 0", alwaysFalse, "TestOnlyAVoteIsSigned"},
		{"the step is known", "txn/admit.go", `err = reject(wire.ReasonInvalid, "unknown step %d", entry.Step)`, skipped, "TestAnUnknownStepIsRefused"},
		{"a chore is short", "txn/admit.go", `return reject(wire.ReasonInvalid, "the chore is too long")`, skipped, "TestAChoreIsShortAndNamesOnlyVotes"},
		{"a chore names votes", "txn/admit.go", "!isMemoKey(arc, op.Label)", alwaysFalse, "TestAChoreIsShortAndNamesOnlyVotes"},
		{"evidence has a commit", "txn/admit.go", "commit == nil", alwaysFalse, "TestEvidenceHasACommitAndAResult"},
		{"evidence has a result", "txn/admit.go", "len(receipt.Results) == 0", alwaysFalse, "TestEvidenceHasACommitAndAResult"},
		{"a query's keys lie in the arc", "txn/validate.go", "!arc.Contains(readPosition(q.App, &q.Ops[i]))", alwaysFalse, "TestAQuerysKeysLieInTheArc"},
	})
}

func TestCouriersNeedEveryGuard(t *testing.T) {
	expectCaught(t, "courier", []removal{
		{"a sender has a grant", "courier/courier.go", "from.Grant == nil", alwaysFalse, "TestOnlyAPeerIsHeard"},
		{"a sender is a peer", "courier/courier.go", "!from.IsPeer()", alwaysFalse, "TestOnlyAPeerIsHeard"},
		{"a receipt has a commit", "lineage/quorum.go", `return errors.New("the receipt's certificate commits nothing")`, skipped, "TestAReceiptThatCommitsNothingIsRefused"},
	})
}

func TestEntriesNeedEveryGuard(t *testing.T) {
	const read, table = "TestACoordinatorServesAPassedReadOnlyAsItsClientSignedItAndForAMinute", "TestTheTableKeepsOneGenuinePostForEachSignerAndFewInACell"
	expectCaught(t, "entry", []removal{
		{"a passed read is signed", "entry/reads.go", "!e.Trust.Verify(identity.ReadClaim(e.Trust, m.Grant.Holder(), m))", alwaysFalse, read},
		{"its card is good", "entry/reads.go", "e.Trust.CheckGrant(m.Grant, now) != nil", alwaysFalse, read},
		{"it is recent", "entry/reads.go", "m.Read.Made < now.Add(-readLife)", alwaysFalse, read},
		{"a post is later than its signer's last", "entry/table.go", "!t.lacks(next.stamp())", alwaysFalse, table},
	})
}

func TestAShortageNeedsItsGuard(t *testing.T) {
	expectCaught(t, "placement", []removal{
		{"only a voter shows a shortage", "placement/shortage.go", "a.cohort.Seat(from) < 0", alwaysFalse, "TestOnlyAVoterCanShowAShortage"},
	})
}

func TestNodesNeedEveryGuard(t *testing.T) {
	const release = "TestReleasedDataIsKeptUntilACohortWithoutThePeerCommits"
	expectCaught(t, "node", []removal{
		{"the later cohort has committed", "node/storage_leftovers.go", "cert.Vote.Commit == nil", alwaysFalse, release},
		{"its certificate is true", "node/storage_leftovers.go", "cohort.CheckCert(st.Trust, cert) != nil", alwaysFalse, release},
		{"only a peer sends a shortcut", "node/router_requests.go", "if !from.IsPeer() {\n\t\treturn\n\t}", skipped, "TestOnlyAPeerCanSendAShortcut"},
	})
}
