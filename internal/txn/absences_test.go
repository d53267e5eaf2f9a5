package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A read sees past a decided delete of x, and takes a mark for k. Before that delete's resolution is
// in a block, k is made and deleted again.
func TestAMarkFromAReadPastAnIntentNoticesADeletion(t *testing.T) {
	a, b, x, y := twoArcs(t)
	k := wire.Name{Group: x.Group, Key: wire.ID{1}}
	a.do(put(x, "1"))
	move := a.request(wire.Op{Kind: wire.OpDelete, Name: x}, put(y, "1"))
	yes := a.expect(wire.VerdictYes, move)
	last := b.expect(wire.VerdictCommitted, move, yes)

	resolution := txn.Unsigned(wire.StepResolve, move, txn.Evidence(&last))
	query := a.query(get(x), wire.Op{Kind: wire.OpGet, Name: k, Amount: wire.WantMark})
	answer, ok := a.View(resolution).Answer(query)
	if !ok { // such a read may also wait for the block
		a.Commit(resolution)
		answer, _ = a.View().Answer(query)
	}
	mark := answer.Ops[1].Item

	a.do(put(k, "made"))
	a.do(wire.Op{Kind: wire.OpDelete, Name: k})
	a.Commit(resolution)

	guarded := a.request(put(k, "only if it never existed"))
	guarded.Checks = []wire.Check{{Kind: wire.CheckAbsentSince, Name: k, Version: mark}}
	require.Equal(t, wire.VerdictCheckFailed, resultOf(a.vote(guarded)).Verdict, "the key has existed since the mark")
}

// Rules 3 counted no deletions, so a client gave its app this in place of their marks.
func TestAMarkFromRules3NeverHolds(t *testing.T) {
	const voidMark = 255
	a, _, k, _ := twoArcs(t)
	a.Rules = 3
	a.do(put(k, "made"))
	a.do(wire.Op{Kind: wire.OpDelete, Name: k})
	a.Upgrade()
	require.False(t, a.absentSince(k, voidMark))
}

func (a testArc) absentSince(name wire.Name, mark uint64) bool {
	guarded := a.request(get(name))
	guarded.Checks = []wire.Check{{Kind: wire.CheckAbsentSince, Name: name, Version: mark}}
	return resultOf(a.vote(guarded)).Verdict != wire.VerdictCheckFailed
}

func TestAMarkNoticesAKeyThatOneTransactionMakesAndDeletes(t *testing.T) {
	a, _, k, _ := twoArcs(t)
	remove := wire.Op{Kind: wire.OpDelete, Name: k}
	mark := a.read(wire.Op{Kind: wire.OpGet, Name: k, Amount: wire.WantMark}).Item
	a.do(remove)
	require.True(t, a.absentSince(k, mark))
	a.do(put(k, "made"), remove)
	require.False(t, a.absentSince(k, mark))
}

func TestAMarkThatFollowsADeleteInItsTransactionHoldsUntilTheKeyIsMadeAgain(t *testing.T) {
	a, _, k, _ := twoArcs(t)
	remove, take := wire.Op{Kind: wire.OpDelete, Name: k}, wire.Op{Kind: wire.OpGet, Name: k, Amount: wire.WantMark}
	markFrom := func(ops ...wire.Op) uint64 {
		a.do(put(k, "v"))
		return resultOf(a.expect(wire.VerdictCommitted, a.request(ops...))).Ops[1].Item
	}
	mark := markFrom(remove, take)
	require.True(t, a.absentSince(k, mark))
	a.do(put(k, "again"))
	a.do(remove)
	require.False(t, a.absentSince(k, mark))

	require.False(t, a.absentSince(k, markFrom(remove, take, put(k, "again"), remove)))
	mark = markFrom(remove, take, put(k, "again"))
	a.do(remove)
	require.False(t, a.absentSince(k, mark))
}
