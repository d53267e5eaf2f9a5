package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// The last of the four seats is kept for peers that accept connections. Voters 1 to 3 do not offer the arc.
func TestAVoterKeptForAcceptingConnectionsIsToldApart(t *testing.T) {
	for name, test := range map[string]struct{ public, dead, kept []int }{
		"no other accepts connections":  {public: []int{1}, kept: []int{1}},
		"no more than the seat":         {public: []int{1, 2, 3}, kept: []int{1}},
		"a far peer could take it":      {public: []int{1, 2, 7}},
		"another voter does":            {public: []int{0, 1, 2}},
		"the only others are dead":      {public: []int{1, 6, 7}, dead: []int{6, 7}, kept: []int{1}},
		"a dead voter is never excused": {public: []int{1, 2}, dead: []int{1}, kept: []int{2}},
		"nor is one that dials out":     {},
	} {
		s := newStory(t)
		s.reign(0, 100, 0, 0, 1, 2, 3)
		s.strike(5, plan.Kill, test.dead...)
		for peer := 1; peer <= 3; peer++ {
			s.amend(peer, 0, func(sample *record.Sample) { sample.Reach = 0 })
		}
		w, err := newWorld(s.finish())
		require.NoError(t, err)
		for peer := range w.plan.Members {
			w.plan.Members[peer].Class = &scenario.Class{NAT: !slices.Contains(test.public, peer)}
		}
		r := w.replay()
		r.advance(seconds(50), nil)
		require.Equal(t, test.kept, r.irreplaceable(w.atlas.successions[0].at(r.now)), name)
	}
}

func TestAVoterKeptForAcceptingConnectionsStillBreaksThePromise(t *testing.T) {
	s := newStory(t)
	s.reign(0, 100, 0, 0, 1, 2, 3)
	s.strike(5, plan.Kill, 7)
	s.amend(1, 0, func(sample *record.Sample) { sample.Reach = 0 })
	w, err := newWorld(s.finish())
	require.NoError(t, err)
	for peer := range w.plan.Members {
		w.plan.Members[peer].Class = &scenario.Class{NAT: peer != 1}
	}
	var p Promise
	w.checkSettling(&p, &Verdict{Lulls: w.findLulls()})
	require.EqualValues(t, 1, p.Violations)
	require.Contains(t, p.Examples[0], "only because it accepts connections")
}
