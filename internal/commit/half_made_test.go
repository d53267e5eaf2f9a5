package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
)

// faultyState panics at a scan, once it has allowed some.
type faultyState struct {
	kv.Reader
	allowed int
}

func (s *faultyState) Scan(within kv.Range, visit func(key, value []byte) bool) {
	if s.allowed--; s.allowed < 0 {
		panic("a bad record")
	}
	s.Reader.Scan(within, visit)
}

func TestAFinisherThatFaultsAsItStartsLeavesNoTimer(t *testing.T) {
	w, d, x, y := bank(t)
	w.await(d, txntest.ID(99), time.Minute, transfer(x, y, 1)...) // a vote to forget
	w.pass(time.Second)
	w.abandon(d, transfer(x, y, 30)) // an intent to finish
	arc := w.arcs[0].Context.Arc

	counted := &faultyState{w.State, 1000}
	w.events = nil
	newFinisher(w, w.newPost(false), counted, arc, 1)
	require.GreaterOrEqual(t, len(w.events), 2, "a whole one has timers")
	for allowed := range 1000 - counted.allowed {
		w.events = nil
		require.Panics(t, func() { newFinisher(w, w.newPost(false), &faultyState{w.State, allowed}, arc, 1) })
		require.False(t, slices.ContainsFunc(w.events, func(e *event) bool { return e.fire != nil }), "after %d scans", allowed)
	}
}
