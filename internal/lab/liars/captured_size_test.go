package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The captured arc's copy is empty, and is said to have a petabyte. Every peer has 100 GB free.
func TestACapturedArcsFalseSizeCannotFillAnother(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		r.claimed = 1e15
		r.enlist()
		r.Run(10 * time.Minute)
		require.NoError(t, r.app.Put("{"+r.far+"}new", string(make([]byte, 1000))))
	})
}

func TestACapturedArcsHeirCannotClaimAFalseSize(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		r.enlist()
		end, next := r.block(r.base), r.own.Cohort
		next.Epoch, next.Previous, next.Start = next.Epoch+1, r.own.ID, wire.Start{Height: end.Height, Time: end.Time, Bytes: 1e15}
		end.Next = []wire.Cohort{next}
		r.commit(&r.own.Cohort, end, 0)
		r.Run(10 * time.Minute)
		require.NoError(t, r.app.Put("{"+r.far+"}new", string(make([]byte, 1000))))
	})
}

// The captured arc's copy really has 12 MB, and the other arc's holders each have a budget of 10.
func TestACapturedArcsJunkCannotFillAnother(t *testing.T) {
	t.Parallel()
	r := newCapturedRing(t, 1, 16, wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}, 2)
	for _, holder := range r.holders {
		holder.SetCapacity(10e6)
	}
	for i := range byte(120) {
		r.data.Write([]kv.Change{{Key: append(txn.Ranges(r.captured.Arc.Arc)[0].Start, i), Value: make([]byte, 100e3)}})
	}
	r.claimed = r.data.Bytes()
	r.enlist()
	for range 10 {
		r.Run(time.Minute)
		require.NoError(t, r.app.Put("{"+r.far+"}"+r.Now().String(), string(make([]byte, 1000))))
	}
}
