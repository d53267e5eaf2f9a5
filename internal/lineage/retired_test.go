package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestACheckpointEndsTrustInWhatRetiredKeysMadeUp(t *testing.T) {
	h := newHistoryUnder(t, Rules)
	h.handOff(200)
	for _, epoch := range []uint64{h.now().Epoch, 1000, 1 << 40} {
		d, lure := NewDirectory(h.newTrust(), 16), h.madeUp(epoch, h.past[0].Voters)
		_, err := d.Learn(whole(lure))
		require.NoError(t, err, "the first cohort's keys convince one who knows no better")

		require.NoError(t, d.trust.AdoptAll([]wire.SignedCharter{h.checkpoint(1, h.now())}))
		require.Nil(t, d.Get(lure.ID))
		require.Nil(t, d.At(0))
		_, err = d.Learn(whole(h.heir(lure, func(*wire.Cohort) {})))
		require.ErrorIs(t, err, ErrUnrooted)

		_, err = d.Learn(whole(h.now()))
		require.NoError(t, err)
		require.Equal(t, h.now().ID, d.At(0).ID, "the true cohort is found, though its epoch is no higher")
	}
}

func TestACheckpointKeepsTheCohortsThatFollowItsAnchor(t *testing.T) {
	h := newHistoryUnder(t, Rules)
	h.handOff(100)
	anchor := h.now().Lasting(0)
	h.handOff(100)
	d := NewDirectory(h.newTrust(), 16)
	_, err := d.Learn(h.now().Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)
	require.NoError(t, d.trust.AdoptAll([]wire.SignedCharter{h.checkpoint(1, anchor)}))
	require.Equal(t, h.now().ID, d.At(0).ID)
}

func TestATrueCohortThatWasKnownBeforeAMadeUpOneIsFoundAgain(t *testing.T) {
	h := newHistoryUnder(t, Rules)
	h.handOff(200)
	d := NewDirectory(h.newTrust(), 16)
	for _, cohort := range []*Proved{h.now(), h.madeUp(1000, h.past[0].Voters)} {
		_, err := d.Learn(whole(cohort))
		require.NoError(t, err)
	}
	require.NoError(t, d.trust.AdoptAll([]wire.SignedCharter{h.checkpoint(1, h.now())}))
	_, err := d.Learn(whole(h.now()))
	require.NoError(t, err)
	require.NotNil(t, d.At(0))
	require.Equal(t, h.now().ID, d.At(0).ID)
}

// A holder adds its cohort unchecked, at each start and each handoff.
func TestACheckpointEndsAHoldersTrustInItsOwnMadeUpCohort(t *testing.T) {
	h := newHistoryUnder(t, Rules)
	h.handOff(200)
	for _, epoch := range []uint64{h.now().Epoch, 1000, 1 << 40} {
		d, lure := NewDirectory(h.newTrust(h.checkpoint(1, h.now())), 16), h.madeUp(epoch, h.past[0].Voters)
		d.Add(lure)
		require.True(t, d.Get(lure.ID) == nil, "it would take that cohort's word in its other arcs")
		_, err := d.Learn(whole(h.heir(lure, func(*wire.Cohort) {})))
		require.ErrorIs(t, err, ErrUnrooted)
	}
}

func TestNeitherOldRulesNorAnEndlessPathExcuseAHoldersMadeUpCohort(t *testing.T) {
	h := newHistoryUnder(t, knowingRules-1)
	h.handOff(200)
	lure := h.madeUp(1<<40, h.past[0].Voters)
	for name, links := range map[string][]wire.Link{"old rules": lure.Links, "no beginning": lure.Links[1:]} {
		d := NewDirectory(h.newTrust(h.checkpoint(1, h.now())), 16)
		d.Add(&Proved{Cohort: lure.Cohort, Links: links})
		require.True(t, d.Get(lure.ID) == nil, name)
	}
}
