package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNothingIsSignedUntilASuperMajorityHasAnswered(t *testing.T) {
	w := restarted(t, wire.Safety{})
	w.hear(1, nil)
	require.False(t, w.Recover())
	require.False(t, w.follows(w.Certs(9)[9]))
	_, err := w.SignReads(w.state(nil), 0, nil, nil, func(*wire.ReadVote, wire.Signature) {})
	require.Error(t, err)
	w.hear(2, nil)
	require.True(t, w.Recover())
	require.True(t, w.follows(w.Certs(9)[9]))
}

func TestOnlyFreshTrueAnswersOfVotersCount(t *testing.T) {
	w := restarted(t, wire.Safety{})
	forged, falseEnd := w.standing(1, nil, nil), w.End(1)
	forged.Voter, falseEnd.Cohort = w.Signers[2].Key(), wire.Hash{1}
	for name, standing := range map[string]*wire.Standing{
		"an old nonce":        w.standing(1, nil, func(s *wire.Standing) { s.Probe.Nonce[0]++ }),
		"another asker's":     w.standing(1, nil, func(s *wire.Standing) { s.Probe.Asker = w.Signers[3].Key() }),
		"another cohort's":    w.standing(1, nil, func(s *wire.Standing) { s.Probe.Cohort[0]++ }),
		"a stranger's":        w.standing(1, nil, func(s *wire.Standing) { s.Voter[0]++ }),
		"a false certificate": w.standing(1, short(w.Certs(1)[1]), nil),
		"a false term end":    w.standing(1, nil, func(s *wire.Standing) { s.End = falseEnd }),
		"a false signature":   forged,
	} {
		_, err := w.Hear(standing)
		require.Error(t, err, name)
	}
	require.EqualValues(t, 1, w.Heard())
}

func TestARestartCatchesUpWithASuperMajority(t *testing.T) {
	w := restarted(t, wire.Safety{})
	certs := w.Certs(5)
	w.hear(1, certs[5])
	w.hear(2, certs[3])
	_, err := w.Hear(w.standing(1, nil, nil))
	require.Error(t, err, "a second answer takes nothing back")
	w.raise(certs[3])
	require.False(t, w.Recover())
	w.hear(3, certs[3])
	require.True(t, w.Recover(), "the highest block may be a liar's, and lost")
	require.Equal(t, wire.Round{Step: 5 + 2*safety.Window}, w.Floor())
}

func TestARestartedVoterSitsOutTwoWindows(t *testing.T) {
	w := restarted(t, wire.Safety{})
	certs := w.Certs(3 + 2*safety.Window)
	w.recover(certs[3])
	for _, cert := range certs[3 : len(certs)-1] {
		require.False(t, w.follows(cert))
	}
	require.True(t, w.follows(certs[len(certs)-1]))
}

// It may have timed out, and voted in the new term, before its disk was put back.
func TestARestartedVoterSitsOutTheStartOfANewTerm(t *testing.T) {
	w := restarted(t, wire.Safety{})
	certs := w.Certs(11)
	_, err := w.Hear(w.standing(3, nil, func(s *wire.Standing) { s.End = w.End(4) }))
	require.NoError(t, err)
	w.recover(certs[3])
	require.False(t, w.follows(certs[11]))
	require.False(t, w.opens(certs[3], 4))
	cert := w.Certify(w.Child(certs[3], wire.Round{Term: 4}), nil)
	for range 2*safety.Window - 1 {
		require.False(t, w.follows(cert))
		cert = w.Certify(w.Child(cert, cert.Vote.Round.Next()), nil)
	}
	require.True(t, w.follows(cert))
}

func TestABlankVoterGivesNoWordUntilItHasRecovered(t *testing.T) {
	w := restarted(t, wire.Safety{Blank: true})
	require.NoError(t, w.Leave(w.End(1)))
	require.Nil(t, w.timeOut())
	require.Nil(t, w.Answer(w.Probe()))
	w.hear(1, nil)
	w.hear(2, nil)
	_, err := w.Hear(w.standing(0, nil, nil))
	require.Error(t, err)
	require.False(t, w.Recover(), "its own word does not count")

	w.hear(3, nil)
	require.True(t, w.Recover())
	require.False(t, w.signs(w.state(nil), 0))
	var cert *wire.Cert
	for step := range uint64(safety.Window) {
		require.Nil(t, w.timeOut(), "it may have had a higher certificate")
		require.Nil(t, w.Answer(w.Probe()))
		cert = w.Certify(w.Child(cert, wire.Round{Term: 1, Step: step}), nil)
		w.raise(cert)
	}
	require.NotNil(t, w.timeOut())
	require.NotNil(t, w.Answer(w.Probe()))
	require.Nil(t, w.Answer(wire.Probe{}), "that probe is about another cohort")
}

func TestOnlyAnEpochThatBeganAfterTheRestartNeedsNone(t *testing.T) {
	w := restarted(t, wire.Safety{})
	skipsRestart := func(height uint64) bool { return w.Succeed(w.config(w.Next(height).Cohort)).Recovered() }
	require.False(t, skipsRestart(4))
	w.recover(w.Certs(3)[3])
	require.False(t, skipsRestart(3))
	require.True(t, skipsRestart(4))
	require.False(t, w.Succeed(w.config(w.Next(4).Next(9).Cohort)).Recovered(), "it does not follow this one")
}

func TestASightingShowsCertificatesAndAddsNoWord(t *testing.T) {
	w := restarted(t, wire.Safety{})
	high := w.Certs(3)[3]
	for _, seat := range []int{1, 2} {
		config := w.config(w.Cohort.Cohort)
		config.Signer, config.Promises = w.Signers[seat], wire.Safety{Blank: true, High: high}
		_, err := w.Hear(safety.Open(config).Sighting(w.Probe(), nil))
		require.NoError(t, err)
		require.True(t, w.HeardFrom(w.Signers[seat].Key()))
	}
	w.raise(high)
	require.Equal(t, high.Vote.Round, w.Reported())
	require.False(t, w.Recover())
	w.recover(high)
}

func TestNoTimeoutIsSignedDuringARestart(t *testing.T) {
	w := restarted(t, wire.Safety{})
	require.NoError(t, w.Leave(w.End(1)))
	require.Nil(t, w.timeOut())
	w.recover(nil)
	require.NotNil(t, w.timeOut())
}

func TestNothingIsSignedBelowAKnownCommit(t *testing.T) {
	w := fresh(t)
	require.True(t, w.signs(w.state(nil), 0))
	parent := w.Certs(2)[2]
	commit := w.Certify(w.Child(parent, parent.Vote.Round.Next()), &wire.Commit{Block: parent.Vote.Block})
	_, err := w.Check(commit) // its blocks are not here
	require.NoError(t, err)
	require.False(t, w.signs(w.state(nil), 0))
	require.False(t, w.opens(nil, 1))
	require.True(t, w.opens(parent, 1))
}
