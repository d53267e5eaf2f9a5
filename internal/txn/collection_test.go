package txn_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func insert(name wire.Name, value string) wire.Op {
	return wire.Op{Kind: wire.OpInsert, Name: name, Value: wire.Blob(value)}
}

func trimTo(name wire.Name, id uint64) wire.Op {
	return wire.Op{Kind: wire.OpTrim, Name: name, Item: id}
}

func lookAfter(name wire.Name, id uint64) wire.Op {
	return wire.Op{Kind: wire.OpGet, Name: name, Item: id, Awaits: wire.AwaitsNone}
}

func valuesOf(page wire.OpResult) (values []string) {
	for _, item := range page.Items {
		values = append(values, string(item.Value))
	}
	return values
}

// ledger has a history in one arc, and an account in another that each payment also touches.
type ledger struct {
	testArc
	other            testArc
	history, account wire.Name
}

func newLedger(t *testing.T) (l ledger) {
	l.testArc, l.other, l.history, l.account = twoArcs(t)
	return l
}

// pay commits a transaction across the arcs, and gives the resolution that the history's has yet to run.
func (l ledger) pay(ops ...wire.Op) wire.Entry {
	t := l.request(append(ops, add(l.account, 1))...)
	l.expect(wire.VerdictYes, t)
	yes := l.other.expect(wire.VerdictYes, t)
	return txn.Unsigned(wire.StepResolve, t, txn.Evidence(&yes))
}

func (l ledger) answers(ops ...wire.Op) bool {
	_, ok := l.View().Answer(l.query(ops...))
	return ok
}

func TestNoCursorOrTrimPassesAnEntryThatCommitsLate(t *testing.T) {
	l := newLedger(t)
	late, later := l.pay(insert(l.history, "late"), insert(l.history, "with it")), l.pay(insert(l.history, "later"))
	l.Commit(l.pay(insert(l.history, "first")))
	page := l.read(lookAfter(l.history, 0))
	require.Equal(t, []string{"first"}, valuesOf(page))
	cursor := page.Items[0].ID

	l.Commit(l.pay(trimTo(l.history, cursor)))
	l.Commit(late, later)
	for _, after := range []uint64{0, cursor} {
		require.Equal(t, []string{"late", "with it", "later"}, valuesOf(l.read(lookAfter(l.history, after))))
	}
}

func TestAnInsertAcrossArcsPromisesNoID(t *testing.T) {
	l := newLedger(t)
	yes := l.expect(wire.VerdictYes, l.request(insert(l.history, "a"), add(l.account, 1)))
	require.Equal(t, wire.OpResult{Kind: wire.KindCollection}, resultOf(yes).Ops[0])
}

func TestATrimDropsOnlyWhatItsSenderCouldHaveSeen(t *testing.T) {
	l := newLedger(t)
	l.do(insert(l.history, "a"), insert(l.history, "b"))
	version := l.read(get(l.history)).Version
	l.expect(wire.VerdictCheckFailed, l.request(trimTo(l.history, version+1)))
	l.expect(wire.VerdictWrongKind, l.request(wire.Op{Kind: wire.OpTrim, Name: l.history, Newest: 1}))
	l.expect(wire.VerdictWrongKind, l.request(wire.Op{Kind: wire.OpRemove, Name: l.history, Item: version}))
	require.Len(t, l.read(get(l.history)).Items, 2)

	all := l.request(trimTo(l.history, math.MaxUint64))
	all.Checks = []wire.Check{{Kind: wire.CheckVersion, Name: l.history, Version: version}}
	l.expect(wire.VerdictCommitted, all)
	require.Empty(t, l.read(get(l.history)).Items)
}

func TestATrimOfAListStillHasItAlone(t *testing.T) {
	l := newLedger(t)
	l.do(wire.Op{Kind: wire.OpAppend, Name: l.history})
	l.pay(trimTo(l.history, 1))
	l.expect(wire.VerdictWait, l.request(trimTo(l.history, 1)))
}

func TestAGetWaitsOnlyForTheInsertsThatWerePendingAtItsFirstLook(t *testing.T) {
	l := newLedger(t)
	first, second := l.pay(insert(l.history, "a")), l.pay(insert(l.history, "b"))
	again := get(l.history)
	again.Awaits = l.read(lookAfter(l.history, 0)).Pending

	pool := txn.NewPool()
	require.NoError(t, pool.Add(l.Vote(l.request(insert(l.history, "c"), add(l.account, 1))), 0))
	require.Len(t, l.Fill(pool, 0, l.query(again)), 1, "the read holds a payment back")
	l.Commit(second)
	require.False(t, l.answers(again))
	detour := l.expect(wire.VerdictRead, l.request(again))
	require.NotZero(t, resultOf(detour).Ops[0].Pending)

	l.Commit(first)
	require.Equal(t, []string{"b", "a"}, valuesOf(l.read(again)))
	require.Zero(t, l.read(again).Pending)
	require.False(t, l.answers(get(l.history)), "a look of a read across arcs passes an insert")
	require.False(t, l.answers(again, get(l.NameIn(l.Context.Arc, 1))), "a read of two keys passes an insert")
}

func TestNoGetIsShownAnIDThatABlockHasYetToGive(t *testing.T) {
	l := newLedger(t)
	balance := l.NameIn(l.Context.Arc, 1)
	view := l.View(l.pay(add(balance, 1), insert(l.history, "a")))
	_, ok := view.Answer(l.query(get(balance)))
	require.True(t, ok)
	_, ok = view.Answer(l.query(get(l.history)))
	require.False(t, ok)
}

func TestACollectionExpiresOnceItsInsertsHaveEnded(t *testing.T) {
	l := newLedger(t)
	first := insert(l.history, "a")
	first.TTL = 1000
	l.Commit(l.pay(first))
	pending := l.pay(insert(l.history, "b"))
	l.Pass(2 * time.Second)
	l.expect(wire.VerdictWait, l.request(insert(l.history, "c")))
	l.Commit(pending)
	l.do(insert(l.history, "d"))
	require.Equal(t, []string{"d"}, valuesOf(l.read(get(l.history))))
}

func TestATailReadsNoMoreOfALongListThanOfACappedOne(t *testing.T) {
	l := newLedger(t)
	push := func(i int, keep uint64) {
		l.do(wire.Op{Kind: wire.OpAppend, Name: l.history, Value: fmt.Append(nil, i), Newest: keep})
	}
	tail := func(before uint64) wire.OpResult {
		view := l.View()
		answer, ok := view.Answer(l.query(wire.Op{Kind: wire.OpGet, Name: l.history, Newest: 2, Item: before}))
		require.True(t, ok)
		require.Less(t, view.Read, 400)
		return answer.Ops[0]
	}
	for i := range 100 {
		push(i, 0)
	}
	require.Equal(t, []string{"98", "99"}, valuesOf(tail(0)))
	mark := wire.Op{Kind: wire.OpGet, Name: l.history, Amount: wire.WantEdited, Item: l.read(get(l.history)).Items[0].ID}
	unedited := l.read(mark).Item

	push(100, 3)
	require.NotEqual(t, unedited, l.read(mark).Item)
	newest := tail(0)
	require.Equal(t, []any{[]string{"99", "100"}, true, int64(3)}, []any{valuesOf(newest), newest.More, newest.Number})
	older := tail(newest.Items[0].ID)
	require.Equal(t, []any{[]string{"98"}, false}, []any{valuesOf(older), older.More})
	require.Empty(t, tail(1).Items)
	scan, _ := l.View().Answer(l.query(wire.Op{Kind: wire.OpScan}))
	require.EqualValues(t, 1, scan.Erasures.Items, "an export would take the list for one that has only grown")

	l.sweepAfter(0)
	push(101, 2)
	require.False(t, txn.HasDeadItems(l.State, l.Context.Arc), "each capped append leaves work for a sweep")
	require.Equal(t, []string{"100", "101"}, valuesOf(l.read(get(l.history))))
	require.NotNil(t, l.Split()) // which checks the count of bytes
}

func TestAWriteGivesNoLengthWhileAnotherInsertIsPending(t *testing.T) {
	a, _, x, y := twoArcs(t)
	first := resultOf(a.expect(wire.VerdictCommitted, a.request(insert(x, "first")))).Ops[0]
	require.EqualValues(t, 1, first.Number)
	a.expect(wire.VerdictYes, a.request(insert(x, "perhaps acknowledged"), add(y, 1)))
	for _, op := range []wire.Op{trimTo(x, first.Item), insert(x, "third")} {
		result := resultOf(a.expect(wire.VerdictCommitted, a.request(op))).Ops[0]
		require.Zero(t, result.Version)
		require.Zero(t, result.Number)
		require.Equal(t, op.Kind == wire.OpInsert, result.Item != 0)
	}
}
