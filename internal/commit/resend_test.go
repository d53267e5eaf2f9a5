package commit

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One sending can hold an arc's yes to an attempt that has since been aborted, and then hear from another that a rival has committed.
func TestConcurrentResendsAllGetTheOutcome(t *testing.T) {
	w, _, x, y := bank(t)
	w.rough = true
	const requests, sendings = 60, 4
	for i := range requests {
		var outcomes []Outcome
		for range sendings {
			w.After(w.upTo(100*time.Millisecond), func() {
				w.newDriver().Run(txntest.ID(i), nil, transfer(x, y, 1), time.Minute, func(o Outcome) { outcomes = append(outcomes, o) })
			})
		}
		w.pass(61 * time.Second)
		require.Len(t, outcomes, sendings)
		for _, o := range outcomes {
			require.Equal(t, Committed, o.Code, "request %d: %s", i, o.Detail)
		}
	}
	require.EqualValues(t, requests, w.balance(y))
}

func TestARequestThatOneArcHasForgottenIsTooOld(t *testing.T) {
	w, d, x, y := bank(t)
	require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...).Code)
	w.pass(time.Second)
	w.forgetIDs(w.arcs[0])
	require.Equal(t, tooOld.Detail, w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...).Detail)
	w.pass(time.Second)
	require.EqualValues(t, 999, w.balance(x))
	require.EqualValues(t, 1, w.balance(y))
}

func (w *world) forgetIDs(a *worldArc) {
	var gone []kv.Change
	w.State.Scan(kv.Prefixed(txn.MemoPrefix), func(key, _ []byte) bool {
		if a.Context.Arc.Contains(ring.Position(binary.BigEndian.Uint64(key[2:]))) {
			gone = append(gone, kv.Change{Key: key})
		}
		return true
	})
	w.State.Write(gone)
}
