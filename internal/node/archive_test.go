package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder's clock is a year ahead as an epoch ends, and is then put right.
func TestAnArchiveDatedByAFastClockIsStillErased(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	w := oneArc(t, simring.Servers(5), 1)
	var sealed []byte
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if submit, ok := m.(*wire.Submit); ok && sealed == nil {
			sealed = submit.Entries[0].Signed.Txns[0].Ops[0].Value
		}
		_, reading := m.(*wire.ClockReading) // or the holder would decline the arc, and have no archive
		return !reading
	}
	w.put("k", "private")
	w.Run(5 * time.Second)
	holder, epoch := w.Standbys(0)[0], w.arc("k").Epoch
	holder.StepClock(year)
	w.voters("k")[3].Leave()
	require.True(t, w.Await(time.Minute, func() bool { return holder.Holding(0).Epoch > epoch }), "set-up: the epoch ends")
	holder.StepClock(-year)

	w.app.Timeout = time.Minute
	_, err := w.app.Do(client.Op{Kind: client.OpDelete, Key: "k"})
	require.NoError(t, err)
	w.Run(node.ErasedWithin)
	holder.Disk().Scan(kv.Range{End: []byte{0xff}}, func(key, value []byte) bool {
		require.False(t, bytes.Contains(value, sealed), "the record %x has the deleted value", key)
		return true
	})
}
