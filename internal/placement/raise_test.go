package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnEndingMayHaveAnyPlacesFromThoseFilledToThoseAllowed(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a := r.arcs[0]
	strangers := slices.DeleteFunc(slices.Clone(r.nearest(a.Arc.Centre())), func(p *testPeer) bool { return a.Has(p.ID) })
	endingWith := func(places uint8) (*ending, *wire.Block) {
		e, settings := newEnding(r), standard
		for _, p := range strangers[:12] {
			e.say(19, p.Member, wire.MarkEntrant)
		}
		block := e.block()
		settings.Standbys = places
		block.Next = Decide(settings, e.arc.Cohort, e.reports)
		require.Len(t, block.Next[0].Standbys, int(places), "set-up")
		return e, block
	}
	expectTaken := func(least, most uint8) {
		for places := uint8(5); places <= 15; places++ {
			e, block := endingWith(places)
			require.Equal(t, least <= places && places <= most, CheckEnding(r.trust, e.arc.Cohort, block) == nil, "%d places", places)
		}
	}
	expectTaken(7, 7)
	raised := *r.trust.Charter()
	raised.Serial, raised.Settings.Standbys = 1, 13
	require.NoError(t, r.trust.Adopt(new(r.signed(raised))))
	expectTaken(7, 13)

	grown := a.Cohort.Cohort
	for _, p := range strangers[:3] {
		grown.Standbys = append(slices.Clip(grown.Standbys), p.Member)
	}
	a.Proved, strangers = r.prove(grown), strangers[3:]
	expectTaken(10, 13)
}
