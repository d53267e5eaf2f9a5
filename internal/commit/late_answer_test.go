package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestANamedWriteIsServedInEachPartOfAnArcThatSplitWhileItsAnswerWasLate(t *testing.T) {
	h := newHeldUp(t)
	d, whole := h.hearLate(t, false), h.arcs[0].Context.Arc
	for range 2 { // before the question about the time arrives
		h.splitAll()
	}
	h.pass(10 * time.Second)
	parts := 0
	for _, a := range h.arcs {
		if whole.Covers(a.Context.Arc) {
			parts++
			require.Equal(t, Committed, h.await(d, wire.ID{11, byte(parts)}, timeout, add(h.NameIn(a.Context.Arc, 1), 1)).Code, a.Context.Arc)
		}
	}
	require.Equal(t, 4, parts)
}

func TestANamedWriteIsServedAfterALateAnswerAndAnOutage(t *testing.T) {
	if openbug.Fails(t, "FS1", "the write after the outage") {
		return
	}
	h := newHeldUp(t)
	d := h.hearLate(t, false)
	h.arcs[0].out = true
	h.pass(30 * time.Second)
	h.arcs[0].out = false
	h.pass(30 * time.Second)
	require.Equal(t, Committed, h.await(d, wire.ID{11}, timeout, add(h.x, 1)).Code, "the write after the outage")
}
