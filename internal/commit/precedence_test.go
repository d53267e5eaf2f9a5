package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// unsuitedRing has a key in each of four arcs. The first is absent, the second holds a value, and the others counters.
func unsuitedRing(t *testing.T, seed uint64) (w *world, keys []wire.Name) {
	w = worldOf(t, seed, 2)
	for _, a := range w.arcs {
		keys = append(keys, w.NameIn(a.Context.Arc, 0))
	}
	put := wire.Op{Kind: wire.OpPut, Name: keys[1], Value: []byte("no counter")}
	require.Equal(t, Committed, w.await(w.newDriver(), txntest.ID(1000), timeout, put, add(keys[2], 1), add(keys[3], 1)).Code)
	w.pass(time.Second)
	return w, keys
}

func TestEverySendingHasItsChecksJudgedFirstAcrossArcs(t *testing.T) {
	for guard, want := range map[int]Code{0: CheckFailed, 3: Invalid} {
		w, keys := unsuitedRing(t, 1)
		checks, ops := []wire.Check{{Kind: wire.CheckExists, Name: keys[guard]}}, []wire.Op{add(keys[1], 1), add(keys[2], 1)}
		for i := range 20 {
			var heard []Code
			for _, after := range []time.Duration{0, 0, w.upTo(100 * time.Millisecond), w.upTo(300 * time.Millisecond), timeout} {
				w.After(after, func() {
					w.newDriver().Run(txntest.ID(i), checks, ops, timeout, func(o Outcome) { heard = append(heard, o.Code) })
				})
			}
			w.pass(2 * timeout)
			require.Equal(t, []Code{want, want, want, want, want}, heard, "request %d", i)
		}
		require.Zero(t, w.intents())
		require.EqualValues(t, 1, w.balance(keys[2]))
	}
}

func TestACheckOnABusyKeyIsStillJudgedFirst(t *testing.T) {
	for seed := range uint64(20) {
		w, keys := unsuitedRing(t, seed)
		w.newDriver().Run(wire.ID{1}, nil, []wire.Op{add(keys[2], 1), add(keys[3], 1)}, timeout, func(Outcome) {})
		w.pass(w.upTo(200 * time.Millisecond))
		var heard Code
		absent := []wire.Check{{Kind: wire.CheckVersion, Name: keys[3]}}
		w.newDriver().Run(wire.ID{2}, absent, []wire.Op{add(keys[1], 1)}, timeout, func(o Outcome) { heard = o.Code })
		w.pass(timeout)
		require.Equal(t, CheckFailed, heard, "seed %d", seed)
	}
}

func TestAnUnsuitedOpIsNoOutcomeWhileAnotherArcIsOut(t *testing.T) {
	for _, limit := range []time.Duration{time.Second, time.Minute} {
		w, keys := unsuitedRing(t, 1)
		d := w.newDriver()
		require.Equal(t, Committed, w.await(d, wire.ID{1}, timeout, add(keys[0], 0), get(keys[1]), add(keys[2], 0), add(keys[3], 0)).Code)
		w.pass(time.Second)
		w.arcs[3].out = true
		ops := []wire.Op{add(keys[1], 1), add(keys[2], 1), add(keys[3], 1)}
		require.Equal(t, Unknown, w.await(d, wire.ID{2}, limit, ops...).Code)
		w.arcs[3].out = false
		w.pass(timeout)
		require.Equal(t, Invalid, w.await(w.newDriver(), wire.ID{2}, timeout, ops...).Code)
		require.Zero(t, w.intents())
		require.EqualValues(t, 2, w.balance(keys[2])+w.balance(keys[3]))
	}
}

// Its resolution would follow this arc's own vote, and replace a failed check.
func TestAGateTakesNoShortcutFromAnUnsuitedOp(t *testing.T) {
	w, keys := unsuitedRing(t, 1)
	a, b := w.arcs[0], w.arcs[1]
	entry := w.Vote(wire.Txn{App: w.Grant.Card.App, ID: wire.ID{2}, Deadline: b.Time.Add(timeout), Ops: transfer(keys[0], keys[1], 5)})
	require.Len(t, a.gate.Sort(host.Sender{Grant: &w.Grant}, a.Context.Arc, &wire.Submit{Entries: []wire.Entry{entry}}).Entries, 1)
	unsuited := b.Commit(entry)[0]
	require.Equal(t, wire.VerdictWrongKind, unsuited.Results[0].Result.Verdict)
	require.Empty(t, a.gate.Take(a.Context.Arc, &wire.Shortcut{From: wire.Arc{Arc: b.Context.Arc}, Votes: new(txn.Evidence(&unsuited))}))
}

// The check's arc is silent until the request is sent again: while the first sending waits, or once that has ended.
func TestSendingsAgreeThoughTheChecksArcIsSilentForAWhile(t *testing.T) {
	for _, silence := range []time.Duration{2 * time.Second, 4 * time.Second} {
		w, keys := unsuitedRing(t, 1)
		first, second := w.newDriver(), w.newDriver()
		for i, d := range []*Driver{first, second} { // so that each knows the arcs
			require.Equal(t, Committed, w.await(d, txntest.ID(i), timeout, get(keys[0]), get(keys[1]), add(keys[2], 0)).Code)
		}
		w.pass(time.Second)
		var heard []Code
		send := func(d *Driver) {
			checks := []wire.Check{{Kind: wire.CheckExists, Name: keys[0]}}
			d.Run(txntest.ID(2), checks, []wire.Op{add(keys[1], 1)}, timeout, func(o Outcome) { heard = append(heard, o.Code) })
		}
		w.arcs[0].out = true
		send(first)
		w.pass(silence)
		w.arcs[0].out = false
		send(second)
		w.pass(2 * timeout)
		require.Len(t, heard, 2)
		assert.False(t, slices.Contains(heard, Invalid) && slices.Contains(heard, CheckFailed), "silent for %v: one id has two outcomes", silence)
	}
}
