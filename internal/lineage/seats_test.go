package lineage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAFormerVoterFollowsEveryTruePath(t *testing.T) {
	h := newHistory(t)
	h.handOff(120)
	for last := 0; last < 120; last += 7 {
		voter := NewDirectory(h.newTrust(), 16)
		require.True(t, voter.Seated(h.past[last].Cohort))
		_, err := voter.Learn(h.now().Proof(h.trust, 0, wire.Hash{}))
		require.NoError(t, err, "it last voted in epoch %d", last)
	}
}

func TestAFormerVoterBelievesNoPathThatGoesRoundItsSeat(t *testing.T) {
	h := newHistory(t)
	h.handOff(200)
	first, seat := h.past[0], h.now().Cohort
	leaked := slices.DeleteFunc(slices.Clone(first.Voters), func(m wire.Member) bool { return seat.Has(m.ID) })
	bridge := h.cohort(wire.Cohort{Epoch: 1000, Voters: leaked})
	lure := h.cohort(wire.Cohort{Epoch: 1001, Previous: bridge.ID, Voters: seat.Voters})
	proof := &wire.Lineage{Cohort: lure.Cohort, Links: []wire.Link{h.past[1].Links[0], {Cohort: bridge.Cohort, End: h.certify(bridge, lure.ID)}}}
	_, err := h.learn(proof)
	require.NoError(t, err, "the first cohort's keys convince one who knows no better")

	voter := NewDirectory(h.newTrust(), 16)
	voter.Seated(seat)
	_, err = voter.Learn(h.past[100].Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)
	require.Nil(t, voter.At(0), "an earlier cohort is not taken for the present one")
	for _, witness := range seat.Voters[:seat.Faults()+1] {
		_, err = voter.Learn(proof)
		require.ErrorIs(t, err, errUntraced)
		voter.Witness(witness.ID, &lure.Cohort)
	}
	_, err = voter.Learn(proof)
	require.NoError(t, err, "more than f of its fellow voters are believed")
}
