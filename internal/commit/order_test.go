package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyAPaymentBetweenRivalsAsksBothArcsAtOnce(t *testing.T) {
	w, halves := newWorld(t, 1), ring.Arc{}.Halves()
	atOnce := func(otherLoad uint32, history wire.OpKind, check wire.CheckKind) bool {
		a := &attempt{busy: busyKeys{}}
		a.host, a.open = w, []ring.Position{halves[0].Start, halves[1].Start}
		a.signed.Txns = []wire.Txn{{Checks: []wire.Check{{Kind: check}}, Ops: []wire.Op{{Kind: wire.OpAdd}, {Kind: history}}}}
		a.busy.note(&wire.Postponed{At: a.open[0], Load: 400}, w.Elapsed())
		a.busy.note(&wire.Postponed{At: a.open[1], Load: otherLoad}, w.Elapsed())
		require.True(t, a.insists(target{arc: halves[1]}))
		return a.insists(target{arc: halves[0]})
	}
	require.True(t, atOnce(100, wire.OpInsert, wire.CheckExists))
	require.False(t, atOnce(20, wire.OpInsert, wire.CheckExists))
	require.False(t, atOnce(100, wire.OpAppend, wire.CheckExists))
	require.False(t, atOnce(100, wire.OpInsert, wire.CheckVersion))
}
