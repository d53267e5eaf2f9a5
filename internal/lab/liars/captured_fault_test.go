package liars_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func expectUnharmed(t *testing.T, r *capturedRing) {
	r.Run(10 * time.Second)
	if len(r.panics) > 0 {
		err, _ := r.panics[0].(error)
		t.Errorf("%d of the other arc's %d holders stopped with %q. Taken for a corrupt store: %v", len(r.panics), len(r.holders), r.panics[0], errors.Is(err, kv.ErrCorrupt))
	}
	got, err := r.app.Get(r.far)
	require.NoError(t, err)
	assert.Equal(t, int64(100), got.Number)
}

// A real peer that stops with kv.ErrCorrupt sets its whole store aside, with every arc in it.
func TestACapturedArcsCopyCannotCondemnAStore(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		upkeep := binary.BigEndian.AppendUint64([]byte("du"), uint64(r.captured.Arc.Start))
		r.data.Write([]kv.Change{{Key: upkeep, Value: []byte("no record")}})
		r.enlist()
		b := r.block(r.base)
		b.Entries = []wire.Entry{txn.Unsigned(wire.StepHorizon, wire.Txn{})}
		r.commit(&r.own.Cohort, b, 0)
		expectUnharmed(t, r)
	})
}

func TestACapturedArcsBlockCannotStopAPeer(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		r.enlist()
		var wide wire.Txn
		for i := range txn.MaxOps {
			wide.Ops = append(wide.Ops, wire.Op{Kind: wire.OpGet, Name: wire.Name{Group: wire.ID{byte(i), byte(i >> 8)}}})
		}
		b := r.block(r.base)
		b.Entries = []wire.Entry{txn.Unsigned(wire.StepProbe, wide)}
		r.commit(&r.own.Cohort, b, 0)
		expectUnharmed(t, r)
	})
}
