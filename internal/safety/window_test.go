package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// chain is blocks in flight above a certificate, the first in a given round. Chains of different colours are rivals.
func (w *world) chain(base *wire.Cert, round wire.Round, count int, colour wire.Time) (path []safety.Block) {
	for range count {
		b := edited(w.Child(base, round), func(b *wire.Block) { b.Time = colour })
		path, base, round = append(path, b), w.Certify(b, nil), round.Next()
	}
	return path
}

func (w *world) votesOn(base *wire.Cert, path []safety.Block, timeouts *wire.TermProof) bool {
	justified, err := w.Justify(base, path, timeouts)
	if err != nil {
		return false
	}
	var ballot *wire.Ballot
	err = w.Vote(justified, wire.Commit{}, func(signed *wire.Ballot) { ballot = signed })
	w.disk.Sync()
	require.Equal(w.t, err == nil, ballot != nil, "%v", err)
	return ballot != nil
}

func TestAWindowOfBlocksMayBeInFlight(t *testing.T) {
	w := fresh(t)
	base := w.Certs(8)[8]
	path := w.chain(base, wire.Round{Step: 9}, safety.Window+1, 0)
	for count := 1; count <= safety.Window; count++ {
		require.True(t, w.votesOn(base, path[:count], nil))
	}
	require.False(t, w.votesOn(base, path, nil))
	require.True(t, w.votesOn(w.Certify(path[0], nil), path[1:], nil))
}

func TestOldRulesKeepOneBlockInFlight(t *testing.T) {
	w := restarted(t, wire.Safety{})
	w.Cohort = w.UnderRules(3)
	w.restart()
	w.recover(nil)
	require.Equal(t, wire.Round{Step: 2}, w.Floor())
	base := w.Certs(2)[2]
	path := w.chain(base, wire.Round{Step: 3}, 2, 0)
	require.True(t, w.votesOn(base, path[:1], nil))
	require.False(t, w.votesOn(base, path, nil))
}

func TestTheNamedCertificateIsAnAncestors(t *testing.T) {
	w := fresh(t)
	base := w.Certs(8)[8]
	red, blue := w.chain(base, wire.Round{Step: 9}, 3, 1), w.chain(base, wire.Round{Step: 9}, 3, 2)
	require.False(t, w.votesOn(w.Certify(red[0], nil), blue[1:], nil))
	require.False(t, w.votesOn(base, []safety.Block{red[0], blue[1], blue[2]}, nil))
	require.False(t, w.votesOn(base, blue[1:], nil))
	require.True(t, w.votesOn(base, blue, nil))
}

func TestAVoteCommitsTheNamedBlockAndSaysHowFarBelowItIs(t *testing.T) {
	w := fresh(t)
	base := w.Certs(8)[8]
	justified, err := w.Justify(base, w.chain(base, wire.Round{Step: 9}, 3, 0), nil)
	require.NoError(t, err)
	vote := justified.Statement(wire.Commit{Between: 9})
	require.Equal(t, base.Vote.Block, vote.Commit.Block)
	require.EqualValues(t, 8, vote.Committed())

	justified, err = w.Justify(base, w.chain(base, wire.Round{Term: 1}, 3, 0), w.Timeouts(1, wire.Round{}))
	require.NoError(t, err)
	require.Nil(t, justified.Statement(wire.Commit{}).Commit, "the certificate is of an earlier term")
}

func TestAVoteExtendsTheLast(t *testing.T) {
	w := fresh(t)
	base := w.Certs(8)[8]
	red, blue := w.chain(base, wire.Round{Step: 9}, 4, 1), w.chain(base, wire.Round{Step: 9}, 4, 2)
	require.True(t, w.votesOn(base, red[:2], nil))
	require.Equal(t, red[1].Hash(), w.disk.Synced.Last)
	require.False(t, w.votesOn(base, blue[:3], nil))
	require.False(t, w.votesOn(w.Certify(blue[0], nil), blue[1:3], nil), "that certificate is lower than its last vote")
	require.True(t, w.votesOn(w.Certify(blue[1], nil), blue[2:3], nil), "so the block that it signed was never certified")
	require.False(t, w.votesOn(base, red, nil))
}

func TestAVoterThatJoinsATermLateChecksItsOpening(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(9)
	path := w.chain(certs[8], wire.Round{Term: 1}, 3, 0)
	require.False(t, w.votesOn(certs[8], path, nil))
	require.False(t, w.votesOn(certs[8], path, w.Timeouts(1, certs[9].Vote.Round)))
	require.True(t, w.votesOn(certs[8], path, w.Timeouts(1, certs[8].Vote.Round)))
}

func TestOnlyThePathsFirstBlockMayOpenATerm(t *testing.T) {
	w := fresh(t)
	base := w.Certs(8)[8]
	first := w.Child(base, wire.Round{Step: 9})
	path := []safety.Block{first, w.Child(w.Certify(first, nil), wire.Round{Term: 1})}
	require.False(t, w.votesOn(base, path, w.Timeouts(1, wire.Round{})), "its parent is not certified")
}

func TestARecentCertificateNeedOnlyBeNamed(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(10)
	require.False(t, w.follows(certs[9].Name()))
	w.raise(certs[9])
	w.raise(certs[10])
	checked, err := w.Check(certs[9].Name())
	require.NoError(t, err)
	require.Equal(t, certs[9], checked.Record())

	otherBlock, otherRound := certs[9].Name(), certs[9].Name()
	otherBlock.Vote.Block[0]++
	otherRound.Vote.Round.Term++
	for _, name := range []*wire.Cert{otherBlock, otherRound} {
		_, err := w.Check(name)
		require.Error(t, err)
	}
}
