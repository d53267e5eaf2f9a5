package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyAPaymentWithARivalHasItsBusiestKeyGoFirst(t *testing.T) {
	w := newWorld(t, 1)
	hot, other := target{arc: w.arcs[0].Context.Arc}, target{arc: w.arcs[1].Context.Arc}
	driver := w.newDriver()
	w.await(driver, wire.ID{1}, time.Minute, add(w.NameIn(hot.arc, 0), 1), add(w.NameIn(other.arc, 0), 1))
	goesFirst := func(load, otherLoad uint32, history wire.OpKind, check wire.CheckKind) bool {
		a := &attempt{busy: busyKeys{}, began: w.Elapsed()}
		a.host, a.post, a.open = w, driver.post, []ring.Position{hot.arc.Start, other.arc.Start}
		a.signed.Txns = []wire.Txn{{Checks: []wire.Check{{Kind: check}}, Ops: []wire.Op{{Kind: wire.OpAdd}, {Kind: history}}}}
		a.busy.note(&wire.Postponed{At: a.open[0], Load: load}, w.Elapsed())
		a.busy.note(&wire.Postponed{At: a.open[1], Load: otherLoad}, w.Elapsed())
		insists, paired := a.insists(other)
		leads, follows := a.insists(hot)
		require.False(t, follows)
		require.Equal(t, otherLoad > 0, insists)
		require.Equal(t, leads, insists && paired, "one follows just if the other leads")
		return leads
	}
	require.True(t, goesFirst(400, 100, wire.OpInsert, wire.CheckExists))
	require.True(t, goesFirst(busyLoad, warmReads, wire.OpInsert, wire.CheckExists))
	require.False(t, goesFirst(100, warmReads, wire.OpInsert, wire.CheckExists))
	require.False(t, goesFirst(400, 10, wire.OpInsert, wire.CheckExists))
	require.False(t, goesFirst(400, 0, wire.OpInsert, wire.CheckExists))
	require.False(t, goesFirst(busyLoad-1, warmReads, wire.OpInsert, wire.CheckExists))
	require.False(t, goesFirst(400, 100, wire.OpAppend, wire.CheckExists))
	require.False(t, goesFirst(400, 100, wire.OpInsert, wire.CheckVersion))
}
