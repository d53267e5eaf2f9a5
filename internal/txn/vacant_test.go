package txn_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAScanReadsNoValuesInAnArcWhereItsAppHasNothing(t *testing.T) {
	a, _, x, y := twoArcs(t)
	for i := range 8 {
		a.do(put(a.NameIn(a.Context.Arc, 1+i), strings.Repeat("p", 1<<20)))
	}
	a.expect(wire.VerdictYes, a.request(add(x, -1), add(y, 1)))
	store := &countedStore{Reader: a.State}
	answer, ok := txn.Answer(store, a.Context.Arc, &wire.Query{App: wire.ID{9}, Ops: []wire.Op{{Kind: wire.OpScan}}})
	require.True(t, ok)
	require.False(t, answer.Ops[0].More)
	require.Less(t, store.bytes, 16<<10)
}

func TestAScanMissesNoKeyThatTheCountsDo(t *testing.T) {
	t.Run("an intent's", func(t *testing.T) {
		a, _, x, y := twoArcs(t)
		a.expect(wire.VerdictYes, a.request(put(x, "v"), put(y, "v")))
		_, ok := txn.Answer(a.State, a.Context.Arc, a.query(wire.Op{Kind: wire.OpScan}))
		require.False(t, ok)
	})
	t.Run("a pin's", func(t *testing.T) {
		a, _, x, _ := twoArcs(t)
		a.do(put(x, "v"))
		label := a.pin(1)
		a.do(wire.Op{Kind: wire.OpDelete, Name: x})
		require.Len(t, a.read(wire.Op{Kind: wire.OpScan, Label: label}).Keys, 1)
	})
	t.Run("after a split", func(t *testing.T) {
		a := newArc(t, ring.Arc{})
		for _, half := range a.Context.Arc.Halves() {
			a.do(put(a.NameIn(half, 1), "v"))
		}
		for _, half := range a.Split() {
			for range 2 { // before its recount, and after
				answer, _ := txn.Answer(half.State, half.Arc, a.query(wire.Op{Kind: wire.OpScan, Item: uint64(half.Arc.Start)}))
				require.Len(t, answer.Ops[0].Keys, 1)
				half.Commit()
			}
		}
	})
}
