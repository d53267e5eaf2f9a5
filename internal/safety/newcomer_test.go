package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (w *world) newcomer() *safety.Newcomer {
	return safety.NewNewcomer(w.Trust, w.Cohort.Cohort, w.Probe().Asker, w.Probe().Nonce)
}

func TestANewcomerCountsOnlyFreshTrueAnswersOfOtherVoters(t *testing.T) {
	w := restarted(t, wire.Safety{})
	n, sighting := w.newcomer(), &wire.Standing{Probe: w.Probe(), Voter: w.Signers[1].Key()}
	sighting.Signature = w.Sign(1, "sighting", sighting)
	for name, standing := range map[string]*wire.Standing{
		"an old nonce":        w.standing(1, nil, func(s *wire.Standing) { s.Probe.Nonce[0]++ }),
		"another cohort's":    w.standing(1, nil, func(s *wire.Standing) { s.Probe.Cohort[0]++ }),
		"a stranger's":        w.standing(1, nil, func(s *wire.Standing) { s.Voter[0]++ }),
		"a false certificate": w.standing(1, short(w.Certs(1)[1]), nil),
		"its own":             w.standing(0, nil, nil),
		"a blank voter's":     sighting,
	} {
		require.False(t, n.Hear(standing), name)
	}
	require.True(t, n.Hear(w.standing(1, nil, nil)))
	require.False(t, n.Hear(w.standing(1, nil, nil)), "a second")
	require.True(t, n.Hear(w.standing(2, nil, nil)))
	_, done := n.Probed()
	require.False(t, done)
}

func TestAProbeCoversOnlyTheNextCohortAndOnlyIfItStartsAboveEveryAnswer(t *testing.T) {
	w := restarted(t, wire.Safety{})
	n, certs := w.newcomer(), w.Certs(5)
	for i, high := range []*wire.Cert{certs[3], certs[5], nil} {
		require.True(t, n.Hear(w.standing(i+1, high, nil)))
	}
	probed, done := n.Probed()
	require.True(t, done)
	next := func(edit func(*wire.Cohort)) *lineage.Cohort {
		c := wire.Cohort{Previous: w.Probe().Cohort, Start: wire.Start{Height: certs[5].Vote.Height + 1}}
		edit(&c)
		return &lineage.Cohort{Cohort: c}
	}
	require.True(t, probed.Covers(next(func(*wire.Cohort) {})))
	require.False(t, safety.Probed{}.Covers(next(func(*wire.Cohort) {})))
	require.False(t, probed.Covers(next(func(c *wire.Cohort) { c.Start.Height-- })))
	require.False(t, probed.Covers(next(func(c *wire.Cohort) { c.Generation++ })))
	require.False(t, probed.Covers(next(func(c *wire.Cohort) { c.Previous[0]++ })))
}
