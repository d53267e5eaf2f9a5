package txn_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAScanReadsNoValuesInAnArcWhereItsAppHasNothing(t *testing.T) {
	a, _, x, y := twoArcs(t)
	for i := range 8 {
		a.do(put(a.NameIn(a.Context.Arc, 1+i), strings.Repeat("p", 1<<20)))
	}
	a.expect(wire.VerdictYes, a.request(add(x, -1), add(y, 1)))
	store := &countedStore{Reader: a.State}
	answer, ok := txn.Answer(store, a.Context.Arc, &wire.Query{App: wire.ID{9}, Ops: []wire.Op{{Kind: wire.OpScan}}})
	require.True(t, ok)
	require.False(t, answer.Ops[0].More)
	require.Less(t, store.bytes, 16<<10)
}

func TestAScanMissesNoKeyThatTheCountsDo(t *testing.T) {
	t.Run("an intent's", func(t *testing.T) {
		a, _, x, y := twoArcs(t)
		a.expect(wire.VerdictYes, a.request(put(x, "v"), put(y, "v")))
		_, ok := txn.Answer(a.State, a.Context.Arc, a.query(wire.Op{Kind: wire.OpScan}))
		require.False(t, ok)
	})
	t.Run("a pin's", func(t *testing.T) {
		a, _, x, _ := twoArcs(t)
		a.do(put(x, "v"))
		label := a.pin(1)
		a.do(wire.Op{Kind: wire.OpDelete, Name: x})
		require.Len(t, a.read(wire.Op{Kind: wire.OpScan, Label: label}).Keys, 1)
	})
	t.Run("after a split", func(t *testing.T) {
		a := newArc(t, ring.Arc{})
		for _, half := range a.Context.Arc.Halves() {
			a.do(put(a.NameIn(half, 1), "v"))
		}
		for _, half := range a.Split() {
			for range 2 { // before its recount, and after
				answer, _ := txn.Answer(half.State, half.Arc, a.query(wire.Op{Kind: wire.OpScan, Item: uint64(half.Arc.Start)}))
				require.Len(t, answer.Ops[0].Keys, 1)
				half.Commit()
			}
		}
	})
}

func (a testArc) scanAll(app wire.ID, label []byte, limit uint32) (names []wire.Name) {
	op := wire.Op{Kind: wire.OpScan, Item: uint64(a.Context.Arc.Start), Limit: limit, Label: label}
	for more := true; more; {
		answer, ok := txn.Answer(a.State, a.Context.Arc, &wire.Query{App: app, Ops: []wire.Op{op}})
		require.True(a.T, ok)
		for _, key := range answer.Ops[0].Keys {
			names = append(names, key.Name)
		}
		more, op.Item, op.Name = answer.Ops[0].More, answer.Ops[0].Item, answer.Ops[0].After
	}
	return names
}

// headsOf walks every head, as a scan would with no index.
func (a testArc) headsOf(app wire.ID) (names []wire.Name) {
	for _, within := range txn.Ranges(a.Context.Arc) {
		if within.Start[1] != 'k' {
			continue
		}
		a.State.Scan(within, func(key, _ []byte) bool {
			if wire.ID(key[10:]) == app {
				names = append(names, wire.Name{Group: wire.ID(key[26:]), Key: wire.ID(key[42:])})
			}
			return true
		})
	}
	return names
}

func TestScansMatchAFullWalkThroughAnUpgradeAndSplits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random, a := rand.New(rand.NewPCG(seed, 0)), newArc(t, ring.Arc{})
		apps := []wire.ID{{1}, {2}, {3}}
		churn := func(blocks int) {
			for range blocks {
				a.Become(apps[random.IntN(3)*random.IntN(2)], 0)
				var ops []wire.Op
				for range 20 {
					name := a.NameIn(a.Context.Arc, random.IntN(40))
					if random.IntN(4) > 0 {
						name.Key = txntest.ID(random.IntN(30))
					}
					ops = append(ops, put(name, strings.Repeat("v", random.IntN(30_000))))
					if random.IntN(3) == 0 {
						ops[len(ops)-1] = wire.Op{Kind: wire.OpDelete, Name: name}
					}
				}
				a.Commit(a.Vote(a.request(ops[:10]...)), chore(), a.Vote(a.request(ops[10:]...)))
				for _, app := range apps {
					require.Equal(t, a.headsOf(app), a.scanAll(app, nil, 1+random.Uint32N(40)))
				}
			}
		}
		a.Rules = 5
		a.addBallast(ring.Arc{}, 16)
		churn(60)
		a.Upgrade()
		for _, blocks := range []int{12, 1, 12, 12} { // one split comes in mid-build
			require.True(t, txn.BuildsIndex(a.State, a.Context.Arc))
			churn(blocks)
			stored := 0
			for _, within := range txn.Ranges(a.Context.Arc) {
				a.State.Scan(within, func(key, value []byte) bool { stored += len(key) + len(value); return true })
			}
			require.EqualValues(t, stored, a.Tally.Bytes)
			for a.Split() == nil {
				a.Commit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
			}
			a.Arc = a.Split()[random.IntN(2)]
		}
		churn(12)
		require.False(t, txn.BuildsIndex(a.State, a.Context.Arc))
		entries := 0
		a.State.Scan(kv.Prefixed(binary.BigEndian.AppendUint64([]byte("dn"), uint64(a.Context.Arc.Start))), func(_, _ []byte) bool { entries++; return true })
		require.Len(t, slices.Concat(a.headsOf(apps[0]), a.headsOf(apps[1]), a.headsOf(apps[2]), a.headsOf(ballastApp)), entries, "no ancestor's entry is left")

		a.Become(apps[1], 0)
		before, label := a.headsOf(apps[1]), a.pin(1)
		churn(20)
		require.Equal(t, before, a.scanAll(apps[1], label, 7))
	}
}

func TestAScanOfOneKeyTakesOnePageBesideAnotherAppsData(t *testing.T) {
	a := newArc(t, ring.Arc{})
	for i := 0; i < 8000; i += 100 {
		var ops []wire.Op
		for j := range 100 {
			ops = append(ops, put(wire.Name{Group: txntest.ID(i + j)}, strings.Repeat("r", 1250)))
		}
		a.do(ops...)
	}
	a.Become(wire.ID{9}, 0)
	a.do(put(a.NameIn(ring.Arc{}, 0), "mine"))
	store := &countedStore{Reader: a.State}
	answer, ok := txn.Answer(store, ring.Arc{}, a.query(wire.Op{Kind: wire.OpScan}))
	require.True(t, ok)
	require.Len(t, answer.Ops[0].Keys, 1)
	require.False(t, answer.Ops[0].More)
	require.Less(t, store.bytes, 2000)
}
