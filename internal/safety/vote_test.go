package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAVoteCommitsOnlyABlockOfItsOwnTerm(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(9)
	statement := func(parent *wire.Cert, round wire.Round) wire.Vote {
		justified, err := w.Justify(parent, []safety.Block{w.Child(parent, round)}, w.Timeouts(round.Term, wire.Round{}))
		require.NoError(t, err)
		return justified.Statement(wire.Commit{Block: wire.Hash{9}, Bytes: 5})
	}
	require.Equal(t, &wire.Commit{Block: certs[9].Vote.Block, Bytes: 5}, statement(certs[9], wire.Round{Step: 10}).Commit)
	require.Nil(t, statement(certs[9], wire.Round{Term: 1}).Commit)
	require.Nil(t, statement(nil, wire.Round{Step: 1}).Commit, "the epoch's start is no block")

	var ballot *wire.Ballot
	b := w.Child(certs[9], wire.Round{Step: 10})
	require.NoError(t, w.begin(certs[9], b, nil, &ballot))
	w.disk.Sync()
	vote := w.Certify(b, &wire.Commit{Block: certs[9].Vote.Block}).Vote
	require.True(t, w.signed(w.Trust.Digest(lineage.PurposeVote, &vote), ballot.Signature))
}

func TestRoundsRise(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(10)
	b := w.Child(certs[9], wire.Round{Step: 10})
	require.True(t, w.votes(certs[9], b, nil))
	require.False(t, w.votes(certs[9], edited(b, func(b *wire.Block) { b.Time++ }), nil), "a rival")
	require.False(t, w.votes(certs[9], b, nil), "the same block, whose proposal might now name another certificate")
	require.False(t, w.follows(certs[8]), "an earlier round")
	require.True(t, w.follows(certs[10]))
}

func TestNoVoteInATermThatWasLeft(t *testing.T) {
	w := fresh(t)
	cert := w.Certs(9)[9]
	require.NoError(t, w.Leave(w.End(2)))
	require.False(t, w.follows(cert))
	require.False(t, w.opens(cert, 1))
	require.Error(t, w.Leave(w.End(1)))
	require.False(t, w.opens(cert, 1), "an older term end takes nothing back")
	require.True(t, w.opens(cert, 2))
}

func TestTheParentIsCertified(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(9)
	require.False(t, w.follows(short(certs[9])))
	require.False(t, w.follows(w.Next(0).Certs(9)[9]), "by another cohort")

	w.raise(certs[9])
	forged := *certs[9]
	forged.Vote.Block[0]++
	require.False(t, w.follows(&forged), "another block in the round of the highest certificate")
	forged = *certs[9]
	forged.Vote.Round.Step++
	require.False(t, w.follows(&forged), "that block in another round")
	require.True(t, w.follows(certs[9]))
}

func TestABlockIsTheChildOfTheCertifiedOne(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(9)
	b := w.Child(certs[9], wire.Round{Step: 10})
	require.False(t, w.votes(certs[9], edited(b, func(b *wire.Block) { b.Parent = certs[8].Vote.Block }), nil))
	require.False(t, w.votes(certs[9], edited(b, func(b *wire.Block) { b.Height++ }), nil))
	_, err := w.Justify(certs[9], nil, nil)
	require.Error(t, err)
}

func TestNoRoundIsSkippedWithinATerm(t *testing.T) {
	w := fresh(t)
	cert := w.Certs(9)[9]
	require.False(t, w.votes(cert, w.Child(cert, wire.Round{Term: 1, Step: 1}), w.Timeouts(1, wire.Round{})))
	later := w.Certify(w.Child(cert, wire.Round{Term: 3}), nil)
	require.False(t, w.opens(later, 2), "its parent is of a later term")
}

func TestATermOpensOnlyFromItsTimeouts(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(9)
	b, high := w.Child(certs[8], wire.Round{Term: 1}), certs[8].Vote.Round
	few, lowered, cut := w.Timeouts(1, high), w.Timeouts(1, certs[9].Vote.Round), w.Timeouts(1, high)
	few.Timeouts, few.Highs = fewer(few.Timeouts), few.Highs[1:]
	lowered.Highs = cut.Highs
	cut.Highs = cut.Highs[1:]
	for name, timeouts := range map[string]*wire.TermProof{
		"none": nil, "too few": few, "another term's": w.Timeouts(2, high), "another cohort's": w.Next(0).Timeouts(1, high),
		"with a higher certificate": w.Timeouts(1, certs[9].Vote.Round), "that hide a higher certificate": lowered, "cut short": cut,
	} {
		require.False(t, w.votes(certs[8], b, timeouts), name)
	}
	require.True(t, w.votes(certs[8], b, w.Timeouts(1, high)))
}

func TestNothingIsSignedBeforeItsPromiseIsOnTheDisk(t *testing.T) {
	w := fresh(t)
	cert := w.Certs(9)[9]
	var ballot *wire.Ballot
	require.NoError(t, w.begin(cert, w.Child(cert, wire.Round{Step: 10}), nil, &ballot))
	require.Nil(t, ballot)
	w.disk.Sync()
	require.NotNil(t, ballot)
	require.Equal(t, wire.Safety{Voted: wire.Round{Step: 10}, High: cert, Last: w.Child(cert, wire.Round{Step: 10}).Hash()}, w.disk.Synced)

	var timeout *wire.Timeout
	require.NoError(t, w.Leave(w.End(1)))
	w.TimeOut(func(signed *wire.Timeout) { timeout = signed })
	require.Nil(t, timeout)
	w.disk.Sync()
	require.NotNil(t, timeout)
	require.Equal(t, w.End(1), w.disk.Synced.End)
}

func TestATimeoutReportsTheParentOfEveryBlockSigned(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(9)
	require.True(t, w.follows(certs[9]))
	w.raise(certs[7])
	require.Nil(t, w.timeOut(), "no term has ended")
	require.NoError(t, w.Leave(w.End(1)))
	timeout := w.timeOut()
	require.Equal(t, certs[9], timeout.High)
	require.True(t, w.signed(w.TimeoutDigest(1, certs[9].Vote.Round), timeout.Signature))
}

func TestOnlyMoreThanFComplaintsEndATerm(t *testing.T) {
	w := fresh(t)
	few, renamed, later := w.End(1), w.End(1), w.End(1)
	few.Complaints, renamed.Cohort, later.Term = fewer(few.Complaints), wire.Hash{1}, 2
	for name, end := range map[string]*wire.TermEnd{"too few": few, "it names another cohort": renamed, "another term's": later} {
		require.Error(t, w.Leave(end), name)
	}
	require.Zero(t, w.Promised())
}

func TestAnotherEpochsProofsCountForNothing(t *testing.T) {
	w, next := fresh(t), fresh(t).Next(0)
	other, cert := safety.Open(w.config(next.Cohort)), next.Certs(9)[9]
	checked, err := other.Check(cert)
	require.NoError(t, err)
	w.Raise(checked)
	require.Nil(t, w.High())

	justified, err := other.Justify(cert, []safety.Block{next.Child(cert, wire.Round{Step: 10})}, nil)
	require.NoError(t, err)
	require.Error(t, w.Vote(justified, wire.Commit{}, func(*wire.Ballot) {}))
}

func TestAHaltedOrClosedVoterSignsNothing(t *testing.T) {
	w := fresh(t)
	cert := w.Certs(9)[9]
	var ballot *wire.Ballot
	require.NoError(t, w.begin(cert, w.Child(cert, wire.Round{Step: 10}), nil, &ballot))
	w.Close()
	w.disk.Sync()
	require.Nil(t, ballot)

	config := w.config(w.Cohort.Cohort)
	config.Halted = true
	w.Voter = safety.Open(config)
	w.hear(3, nil)
	w.recover(nil)
	require.False(t, w.opens(cert, 1))
	_, err := w.SignReads(w.state(nil), 0, nil, nil, func(*wire.ReadVote, wire.Signature) {})
	require.Error(t, err)
	require.NoError(t, w.Leave(w.End(2)))
	require.Nil(t, w.timeOut())
	require.Nil(t, w.Answer(w.Probe()))
}

func TestACountersignatureNeedsTheBlock(t *testing.T) {
	w := fresh(t)
	cert := w.Certs(7)[7]
	checked, err := w.Check(cert)
	require.NoError(t, err)
	var ballot *wire.Ballot
	deliver := func(signed *wire.Ballot) { ballot = signed }
	require.Error(t, w.Countersign(safety.Cert{}, deliver))
	require.Error(t, w.Countersign(checked, deliver))
	w.Raise(checked)
	require.NoError(t, w.Countersign(checked, deliver))
	w.disk.Sync()
	require.True(t, w.signed(w.Trust.Digest(lineage.PurposeVote, &cert.Vote), ballot.Signature))
}

func TestAClosingCohortSignsNoReadAndNoEntriesButStillVotes(t *testing.T) {
	for rules := uint32(3); rules <= lineage.LiveRules; rules++ {
		w, live := restarted(t, wire.Safety{}), rules == lineage.LiveRules
		w.Cohort = w.UnderRules(rules)
		require.NoError(t, w.Trust.Adopt(w.Checkpoint(1)))
		w.restart()
		w.recover(nil)
		require.Equal(t, live, w.signs(w.state(nil), 0))

		certs := w.Certs(9)
		require.True(t, w.follows(certs[8]))
		write := edited(w.Child(certs[9], wire.Round{Step: 10}), func(b *wire.Block) { b.Entries = make([]wire.Entry, 1) })
		require.Equal(t, live, w.votes(certs[9], write, nil))
	}
}

func TestARetiredCohortSignsNoReadAndNoEntriesButStillVotes(t *testing.T) {
	for _, retired := range []bool{false, true} {
		w := fresh(t)
		if retired {
			require.NoError(t, w.Trust.Adopt(w.Next(100).Checkpoint(1)))
		}
		require.Equal(t, !retired, w.signs(w.state(nil), 0))

		certs := w.Certs(9)
		require.True(t, w.follows(certs[8]))
		write := edited(w.Child(certs[9], wire.Round{Step: 10}), func(b *wire.Block) { b.Entries = make([]wire.Entry, 1) })
		require.Equal(t, !retired, w.votes(certs[9], write, nil))

		above, err := w.Justify(certs[9], []safety.Block{write, w.Child(w.Certify(write, nil), wire.Round{Step: 11})}, nil)
		require.NoError(t, err)
		require.Equal(t, !retired, w.Vote(above, wire.Commit{}, func(*wire.Ballot) {}) == nil, "an empty block would certify the one below")
	}
}
