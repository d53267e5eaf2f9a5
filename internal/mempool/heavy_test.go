package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator that could make an app heavy with replays could censor it for ever.
func TestOnlyNewWorkMakesAnAppHeavy(t *testing.T) {
	arc := txntest.NewRing(t).NewArc(ring.Arc{})
	app := arc.Grant.Card.App
	put := func(id, bytes int) wire.Entry {
		op := wire.Op{Kind: wire.OpPut, Name: arc.NameIn(ring.Arc{}, id), Value: make([]byte, bytes)}
		return arc.Vote(wire.Txn{App: app, ID: txntest.ID(id), Deadline: arc.Time.Add(30 * time.Second), Ops: []wire.Op{op}})
	}
	weigh := func(entries ...wire.Entry) int {
		arc.Height++
		b := &blocklog.Block{Block: &wire.Block{Time: arc.Time, Entries: entries}, Layer: kv.NewLayer(arc.State)}
		b.Effect = txn.Execute(b.Layer, arc.Context, entries)
		defer arc.State.Write(b.Layer.Changes())
		return servedBytes(b, ring.Arc{})[app]
	}
	require.Less(t, weigh(slices.Repeat([]wire.Entry{put(1, 10)}, 100)...), heavyBytes, "one write, many times")
	large := put(2, heavyBytes)
	require.GreaterOrEqual(t, weigh(large), heavyBytes)
	require.Zero(t, weigh(large), "a write of an earlier block")
}
