package txn_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestRunningCountsEqualTheRecordsThroughSplitsAndGrants(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			kinds := map[string]bool{}
			newTraffic(t, seed, 7, func(a testArc, entries []wire.Entry) []wire.Receipt {
				receipts := a.Commit(entries...)
				running, worked := txn.Counts(a.State, a.At())
				for name, want := range worked {
					require.Equal(t, want, running[name], "%s, at height %d of %v", name, a.Height, a.Context.Arc)
					if want != 0 {
						kinds[strings.Fields(name)[0]] = true
					}
				}
				return receipts
			}).run(600)
			require.Len(t, kinds, 5)
		})
	}
}

func TestAParentsPinGivesBackOnlyWhatItKept(t *testing.T) {
	whole, lower := newArc(t, ring.Arc{}), ring.Arc{}.Halves()[0]
	name := whole.NameIn(lower, 0)
	whole.do(put(name, strings.Repeat("v", 100_000)))
	whole.vote(whole.pinRequest(1, wire.PinHeld))
	whole.vote(whole.pinRequest(1, wire.PinReleased))
	whole.do(put(name, strings.Repeat("w", 50_000)))
	a := testArc{whole.Split()[0], whole.requests}
	a.do(get(name), put(name, "v")) // its memo has the value
	a.sweepAfter(0)
	require.False(t, txn.HasPins(a.State, lower))
	require.InDelta(t, 50_000, a.read(wire.Op{Kind: wire.OpScan, Amount: wire.WantUsage}).Item, 1000)
}

func TestAnAppGrowsPastNoShareDuringARecount(t *testing.T) {
	if openbug.Fails(t, "T8", "the app has grown past its share") {
		return
	}
	whole, lower, value := newArc(t, ring.Arc{}), ring.Arc{}.Halves()[0], strings.Repeat("v", 500_000)
	whole.Carry(wire.Card{Role: wire.RoleApp, Key: whole.Signer.Key(), App: wire.ID{7}, QuotaBytes: 10_100_000, WholeRing: true})
	for i := range 20 {
		whole.do(put(whole.NameIn(lower, i), value))
	}
	whole.addBallast(lower, 10)
	a := testArc{whole.Split()[0], whole.requests}
	require.False(t, resultOf(a.vote(a.request(put(a.NameIn(lower, 20), value)))).Verdict.Yes(), "the app has grown past its share")
}

func TestAFullArcDoesNotGrowBySplitting(t *testing.T) {
	if openbug.Fails(t, "D7", "bytes stored after the splits") {
		return
	}
	whole := newArc(t, ring.Arc{})
	for batch := range 200 {
		var ops []wire.Op
		for i := range txn.MaxKeys {
			ops = append(ops, put(wire.Name{Group: wire.ID{1, byte(batch)}, Key: wire.ID{2, byte(i)}}, "v"))
		}
		whole.do(ops...)
	}
	for whole.Split() == nil {
		whole.Commit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
	}
	before := whole.stored()
	for _, half := range whole.Split() {
		half.Full = true
		half.Commit()
	}
	require.Less(t, whole.stored(), before+before/32, "bytes stored after the splits")
}

func TestNotEvenTheOwnerCanUnbalanceACurrency(t *testing.T) {
	if openbug.Fails(t, "E9", "the owner has made money") {
		return
	}
	a := newArc(t, ring.Arc{})
	mint := a.request(add(a.member(1).record(txn.RecordFunds), 5))
	require.True(t, a.Admit(a.Vote(mint)) != nil || !resultOf(a.vote(mint)).Verdict.Yes(), "the owner has made money")
}
