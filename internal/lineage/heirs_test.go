package lineage

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// twoArcs is a ring of two arcs. It gives the first one's cohort, and a client.
func twoArcs(h *history) (*Cohort, *Directory) {
	halves := ring.Arc{}.Halves()
	left, right := h.past[0].Cohort.Cohort, wire.Cohort{Voters: []wire.Member{h.newMember()}}
	left.Arc.Arc, right.Arc.Arc = halves[0], halves[1]
	charter := h.charter.Charter
	charter.Anchors = []wire.Anchor{h.cohort(left).Anchor(), h.cohort(right).Anchor()}
	h.charter = wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(h.root, &charter)}}
	return h.cohort(left), NewDirectory(h.newTrust(), 16)
}

func TestACohortHandsOverOnlyItsOwnArcAndGeneration(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(*wire.Cohort)
		good bool
	}{
		"its own arc":        {func(*wire.Cohort) {}, true},
		"a half of it":       {func(c *wire.Cohort) { c.Arc.Arc = c.Arc.Halves()[1] }, true},
		"another arc":        {func(c *wire.Cohort) { c.Arc.Arc = ring.Arc{}.Halves()[1] }, false},
		"the whole ring":     {func(c *wire.Cohort) { c.Arc.Arc = ring.Arc{} }, false},
		"a later generation": {func(c *wire.Cohort) { c.Generation = math.MaxUint32 }, false},
	} {
		for _, further := range []bool{false, true} { // the false step is the last, or one before it
			t.Run(name, func(t *testing.T) {
				h := newHistory(t)
				first, client := twoArcs(h)
				next := first.Cohort
				next.Epoch, next.Previous = 1, first.ID
				c.edit(&next)
				proof := &wire.Lineage{Links: []wire.Link{{Cohort: first.Cohort, End: h.certify(first, next.Hash())}}, Cohort: next}
				if further {
					proof.Cohort.Epoch, proof.Cohort.Previous = 2, next.Hash()
					proof.Links = append(slices.Clone(proof.Links), wire.Link{Cohort: next, End: h.certify(h.cohort(next), proof.Cohort.Hash())})
				}
				_, err := client.Learn(proof)
				require.Equal(t, c.good, err == nil, "%v", err)
				if next.Arc.Depth < first.Arc.Depth { // an arc wider than its anchor is over, whoever names it
					require.ErrorContains(t, err, "older than the newest checkpoint")
				} else if !c.good {
					require.ErrorContains(t, err, "not its own")
				}
			})
		}
	}
}

func TestHeirsTakeOverTheArcAndItsBytesAndNoMore(t *testing.T) {
	h := newHistory(t)
	own, _ := twoArcs(h)
	heir := func(arc ring.Arc, bytes uint64) wire.Cohort {
		return wire.Cohort{Arc: wire.Arc{Arc: arc}, Epoch: 1, Previous: own.ID, Voters: own.Voters, Start: wire.Start{Bytes: bytes}}
	}
	whole, halves := own.Arc.Arc, own.Arc.Halves()
	require.NoError(t, own.CheckHeirs([]wire.Cohort{heir(whole, 100)}, 100))
	require.NoError(t, own.CheckHeirs([]wire.Cohort{heir(halves[0], 30), heir(halves[1], 70)}, 100))
	for name, next := range map[string][]wire.Cohort{
		"one half":          {heir(halves[0], 0)},
		"the arc twice":     {heir(whole, 0), heir(whole, 0)},
		"another arc":       {heir(ring.Arc{}.Halves()[1], 0)},
		"more bytes":        {heir(whole, 101)},
		"each half as much": {heir(halves[0], 100), heir(halves[1], 100)},
	} {
		require.Error(t, own.CheckHeirs(next, 100), name)
	}
}
