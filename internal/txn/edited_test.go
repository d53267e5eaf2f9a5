package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAListsMarkChangesWithAllButAppends(t *testing.T) {
	a := newArc(t, ring.Arc{})
	list := a.NameIn(ring.Arc{}, 0)
	push := wire.Op{Kind: wire.OpAppend, Name: list, Value: []byte("x")}
	edit := func(kind wire.OpKind) wire.Op {
		return wire.Op{Kind: kind, Name: list, Item: a.read(get(list)).Items[0].ID, Value: []byte("y")}
	}
	markOf := func() uint64 { return a.read(wire.Op{Kind: wire.OpGet, Name: list, Amount: wire.WantEdited}).Item }
	for name, change := range map[string]func(){
		"remove":  func() { a.do(edit(wire.OpRemove)) },
		"replace": func() { a.do(edit(wire.OpReplace)) },
		"trim":    func() { a.do(edit(wire.OpTrim)) },
		"remake":  func() { a.do(wire.Op{Kind: wire.OpDelete, Name: list}, push) },
	} {
		a.do(push, push, push)
		mark := markOf()
		a.do(push)
		require.NotZero(t, mark)
		require.Zero(t, a.read(get(list)).Item, "earlier releases would take it for an item's id")
		require.Equal(t, mark, markOf())

		change()
		guarded := edit(wire.OpRemove)
		guarded.Amount = int64(mark)
		a.expect(wire.VerdictCheckFailed, a.request(guarded))
		require.NotEqual(t, mark, markOf(), name)
		guarded.Amount = int64(markOf())
		a.do(push)
		a.do(guarded)
	}
}
