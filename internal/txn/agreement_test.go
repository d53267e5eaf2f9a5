package txn_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var trafficSeeds = flag.Uint64("traffic-seeds", 6, "how many seeds the tests of random traffic try")

func underLiveRules(t *testing.T, test func(t *testing.T, rules uint32)) {
	underRulesFrom(t, lineage.LiveRules, test)
}

func underRulesFrom(t *testing.T, first uint32, test func(t *testing.T, rules uint32)) {
	for rules := first; rules <= lineage.Rules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { test(t, rules) })
	}
}

func forEachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range *trafficSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// fillAll has a coordinator pick blocks until it has taken every entry. Arc.Fill compares each with the voters' run of it.
func fillAll(a testArc, entries []wire.Entry) (receipts []wire.Receipt) {
	pool := txn.NewPool()
	for _, entry := range entries {
		require.NoError(a.T, pool.Add(entry, 0))
	}
	for now := time.Duration(0); pool.Len() > 0; now += time.Second {
		receipts = append(receipts, a.Fill(pool, now)...)
	}
	return receipts
}

func (a testArc) requireTrueTally() {
	stored := 0
	for _, within := range txn.Ranges(a.Context.Arc) {
		a.State.Scan(within, func(key, value []byte) bool { stored += len(key) + len(value); return true })
	}
	require.EqualValues(a.T, stored, a.Tally.Bytes)
}

func TestCoordinatorsAndVotersAgreeOnRandomTraffic(t *testing.T) {
	underLiveRules(t, func(t *testing.T, rules uint32) {
		forEachSeed(t, func(t *testing.T, seed uint64) {
			w := newTraffic(t, seed, rules, fillAll, wire.ID{}, wire.ID{1}, wire.ID{2}, reservedGroup(0), reservedGroup(1))
			w.run(600)
			for _, a := range w.arcs {
				a.requireTrueTally()
			}
		})
	})
}

func TestNoOrderOrPackingOfEvidenceChangesABlock(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		newTraffic(t, seed, lineage.Rules, func(a testArc, entries []wire.Entry) []wire.Receipt {
			var packed []wire.Entry
			for _, entry := range entries {
				entry.Evidence = slices.Clone(entry.Evidence)
				slices.Reverse(entry.Evidence)
				packed = txn.Pack(packed, &entry)
			}
			at, one, other := a.At(), kv.NewLayer(a.State), kv.NewLayer(a.State)
			at.Height++
			require.Equal(t, txn.Execute(one, at, entries), txn.Execute(other, at, packed))
			for _, change := range append(one.Changes(), other.Changes()...) {
				require.Equal(t, one.Get(change.Key), other.Get(change.Key))
			}
			return a.Commit(entries...)
		}).run(600)
	})
}

func TestTwoFailuresInEitherOrderLeaveCoordinatorAndVotersTheSame(t *testing.T) {
	underLiveRules(t, func(t *testing.T, rules uint32) {
		here := newArc(t, ring.ArcAt(0, 2))
		a, b := testArc{here.NewArc(ring.ArcAt(1<<62, 2)), here.requests}, testArc{here.NewArc(ring.ArcAt(1<<63, 2)), here.requests}
		here.Rules = rules
		var requests []wire.Txn
		for n := range 2 {
			unsuited := b.NameIn(b.Context.Arc, n)
			request := here.request(put(here.NameIn(here.Context.Arc, n), "v"), put(unsuited, "v"), add(unsuited, 1))
			request.Checks = []wire.Check{{Kind: wire.CheckExists, Name: a.NameIn(a.Context.Arc, n)}}
			here.expect(wire.VerdictYes, request)
			requests = append(requests, request)
		}
		var resolutions []wire.Entry
		failures := [][]wire.Receipt{a.Commit(a.Vote(requests...)), b.Commit(b.Vote(requests...))}
		for n, request := range requests {
			resolutions = append(resolutions, txn.Unsigned(wire.StepResolve, request, txn.Evidence(&failures[n][n]), txn.Evidence(&failures[1-n][n])))
		}
		require.Len(t, fillAll(here, resolutions), 2)
		for i := 0; i < len(resolutions); i++ {
			here.expect(wire.VerdictCheckFailed, resend(resolutions[i].Signed.Txns[0]))
		}
	})
}

// transfer is a few moves of any size among counters that nothing else writes. Some of its requests have an unsuited op too.
func (w *traffic) transfer() *sending {
	a := w.arcs[0]
	a.Grant = w.apps[0]
	t := a.request()
	for range 1 + w.IntN(2) {
		from, to := wire.Name{Group: anyOf(w, w.groups...), Key: purse}, wire.Name{Group: anyOf(w, w.groups...), Key: purse}
		amount, times := int64(10), 1
		if w.onceIn(3) {
			unsuited := wire.Name{Group: from.Group, Key: txntest.ID(*a.requests + 100)}
			t.Ops, amount, times = append(t.Ops, put(unsuited, "v"), add(unsuited, 1)), txn.MaxAmount, 1+w.IntN(3)
		}
		t.Ops = append(t.Ops, slices.Repeat([]wire.Op{take(from, amount), take(to, -amount)}, times)...)
	}
	return &sending{vote: a.Vote(t)}
}

var purse = wire.ID{9}

func TestRandomTransfersConserveTheirSumBesideRefusedOnes(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		w := newTraffic(t, seed, lineage.Rules, func(a testArc, entries []wire.Entry) []wire.Receipt { return a.Commit(entries...) })
		w.arcs[0].Grant, w.draw, w.groups = w.apps[0], w.transfer, w.groups[:4]
		arcOf := func(name wire.Name) testArc {
			return w.arcs[slices.IndexFunc(w.arcs, func(a testArc) bool { return a.Context.Arc.Contains(name.Position(a.Grant.Card.App)) })]
		}
		var sum int64 // which may wrap
		for _, group := range w.groups {
			name, opening := wire.Name{Group: group, Key: purse}, int64(math.MaxInt64-10) // so that every credit is near a bound
			arcOf(name).do(add(name, opening))
			sum += opening
		}
		for w.run(600); len(w.open) > 0; {
			w.finishOldest()
		}
		for _, group := range w.groups {
			name := wire.Name{Group: group, Key: purse}
			balance := arcOf(name).read(get(name)).Number
			require.GreaterOrEqual(t, balance, int64(0))
			sum -= balance
		}
		require.Zero(t, sum)
	})
}
