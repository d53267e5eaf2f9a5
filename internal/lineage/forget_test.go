package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Retired keys have made up a cohort that outranks the anchor's, which is learnt before that one is forgotten.
func TestAnAnchorIsFoundOnceWhatOutrankedItIsForgotten(t *testing.T) {
	h := newHistory(t)
	h.handOff(3)
	trust, anchor, record := h.newTrust(), h.now(), h.past[0].Cohort.Cohort
	d := NewDirectory(trust, 16)
	record.Epoch = 1000
	d.Add(&Proved{Cohort: h.cohort(record)})
	require.NoError(t, trust.Adopt(new(h.checkpoint(1, anchor))))
	proof := &wire.Lineage{Cohort: anchor.Cohort.Cohort}
	_, err := d.Learn(proof)
	require.NoError(t, err)

	d.Forget(anchor.Arc.Arc)
	_, err = d.Learn(proof)
	require.NoError(t, err)
	require.NotNil(t, d.At(0), "the anchor is hidden")
	require.Equal(t, anchor.ID, d.At(0).ID)
}
