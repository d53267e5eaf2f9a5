package txn_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (a testArc) erasures() wire.Erasures {
	answer, ok := txn.Answer(a.State, a.Context.Arc, a.query(wire.Op{Kind: wire.OpScan, Item: uint64(a.Context.Arc.Start)}))
	require.True(a.T, ok)
	return *answer.Erasures
}

func TestAScanCountsWhatItsAppHasErased(t *testing.T) {
	a, b, x, y := twoArcs(t)
	remove, push := wire.Op{Kind: wire.OpDelete, Name: x}, wire.Op{Kind: wire.OpAppend, Name: x}
	for _, step := range []struct {
		ops  []wire.Op
		want wire.Erasures
	}{
		{[]wire.Op{remove}, wire.Erasures{}},
		{[]wire.Op{put(x, "v")}, wire.Erasures{}},
		{[]wire.Op{remove, push}, wire.Erasures{}},
		{[]wire.Op{push}, wire.Erasures{}},
		{[]wire.Op{{Kind: wire.OpTrim, Name: x, Item: math.MaxUint64}}, wire.Erasures{Items: 1}},
		{[]wire.Op{remove, put(x, "v")}, wire.Erasures{Items: 2}},
		{[]wire.Op{remove}, wire.Erasures{Keys: 1, Items: 2}},
	} {
		a.do(step.ops...)
		require.Equal(t, step.want, a.erasures(), step.ops)
	}

	a.do(put(x, "v"))
	across := a.request(remove, put(y, "v"))
	a.resolve(across, b.expect(wire.VerdictCommitted, across, a.expect(wire.VerdictYes, across)))
	require.Equal(t, wire.Erasures{Keys: 2, Items: 2}, a.erasures())

	a.Become(txntest.ID(99), 0)
	require.Zero(t, a.erasures(), "another app's deletes are not this one's")
}

func TestAPageIsNotFreshWhileADeleteBeforeItIsUnapplied(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(put(x, "v"))
	layer, next := kv.NewLayer(a.State), a.Context
	next.Height++
	txn.Execute(layer, next, []wire.Entry{a.Vote(a.request(wire.Op{Kind: wire.OpDelete, Name: x}))})
	require.True(t, txn.Touches(layer, next.Arc, a.query(wire.Op{Kind: wire.OpScan, Item: uint64(next.Arc.Last())})))
}

func TestAMarkShowsWhetherAnAbsentKeyCameAndWent(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	beside := wire.Name{Group: x.Group, Key: wire.ID{0xaa}}
	comeAndGo := func(name wire.Name) {
		a.do(put(name, "v"))
		a.do(wire.Op{Kind: wire.OpDelete, Name: name})
	}
	mark := func() uint64 { return a.read(wire.Op{Kind: wire.OpGet, Name: x, Amount: wire.WantMark}).Item }
	expect := func(want wire.Verdict, since uint64) {
		request := a.request(put(wire.Name{Group: x.Group, Key: wire.ID{0xbb}}, "v"))
		request.Checks = []wire.Check{{Kind: wire.CheckAbsentSince, Name: x, Version: since}}
		a.expect(want, request)
	}
	first := mark()
	comeAndGo(x)
	second := mark()
	for range 32 {
		expect(wire.VerdictCheckFailed, first)
		comeAndGo(beside)
		expect(wire.VerdictCommitted, second)
	}
	expect(wire.VerdictCheckFailed, first) // its trace has gone, so the arc cannot tell
	expect(wire.VerdictCheckFailed, mark()-1)
	expect(wire.VerdictCheckFailed, mark()+1<<8)
	last := mark()
	a.do(put(x, "v"))
	expect(wire.VerdictCheckFailed, last)
}
