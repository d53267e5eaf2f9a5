package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAPackedIDAnswersEveryResendAsItsFirstSendingWas(t *testing.T) {
	a := newArc(t, ring.Arc{})
	a.Height = 100_000
	in := func(key int) wire.Name { return wire.Name{Group: txntest.ID(1), Key: txntest.ID(key)} }
	a.do(put(in(1), "v"))
	require.LessOrEqual(t, a.storedIn("dr"), 83)

	request := a.request(lasting(time.Hour, put(in(1), "v")), add(in(2), -5), wire.Op{Kind: wire.OpAppend, Name: in(3), Value: wire.Blob("item")}, remove(in(4)))
	first := resultOf(a.expect(wire.VerdictCommitted, request)).Ops
	require.Less(t, a.storedIn("dr"), 83+120)
	later, other := request, request
	later.Attempt++
	other.Ops = append([]wire.Op{add(in(2), 1)}, request.Ops[1:]...)
	for range 2 { // a refusal stores it in full
		require.Equal(t, wire.Bytes(&first), wire.Bytes(&resultOf(a.expect(wire.VerdictCommitted, request)).Ops))
		require.Equal(t, wire.Bytes(&first), wire.Bytes(&resultOf(a.expect(wire.VerdictDuplicate, later)).Ops))
		a.expect(wire.VerdictMismatch, other)
	}
	require.EqualValues(t, -5, a.read(get(in(2))).Number)
}

func TestUsageCountsTheIDsThatASplitLeaves(t *testing.T) {
	whole, lower := newArc(t, ring.Arc{}), ring.Arc{}.Halves()[0]
	whole.addBallast(lower, 4)
	for i := range 300 {
		whole.do(put(whole.NameIn(lower, i%10), "v"))
	}
	a := testArc{whole.Split()[0], whole.requests}
	for i := range 30 {
		a.Pass(5 * time.Minute)
		a.do(put(a.NameIn(lower, i%10), "v"))
		if a.Commit(chore()); !txn.BuildsIndex(a.State, lower) {
			require.EqualValues(t, a.storedIn("dr"), txn.Passing(a.State, lower))
			others, _ := txn.Answer(a.State, lower, &wire.Query{App: ballastApp, Ops: []wire.Op{{Kind: wire.OpScan, Amount: wire.WantUsage}}})
			require.EqualValues(t, a.storedIn("dr"), a.read(wire.Op{Kind: wire.OpScan, Amount: wire.WantUsage}).Item+others.Ops[0].Item)
		}
	}
	require.False(t, txn.BuildsIndex(a.State, lower))
	require.Less(t, a.storedIn("dr"), 30*83, "the parent's have lapsed")
}
