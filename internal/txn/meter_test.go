package txn_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// check is a voter's verdict on a block that a liar proposes.
func (a testArc) check(entries ...wire.Entry) error {
	at := a.Context
	at.Height++
	_, err := txn.Check(kv.NewLayer(a.State), at, entries, txn.Digests{Bodies: txn.Bodies(entries)})
	return err
}

func TestVotersRefuseABlockThatGoesOnTooLong(t *testing.T) {
	a := newArc(t, ring.Arc{})
	x := a.NameIn(ring.Arc{}, 0)
	a.Rules = 7 // which keep it in the head
	a.do(put(x, megabyte))
	a.Upgrade()
	batch := make([]wire.Txn, txn.MaxBatch)
	for i := range batch {
		batch[i] = a.request(add(x, 1)) // reads the value, to find it of the wrong kind
	}
	entry, pool := a.Vote(batch...), txn.NewPool()
	require.ErrorIs(t, a.check(entry), txn.ErrTooMuchWork)
	require.NoError(t, pool.Add(entry, 0))
	require.Len(t, a.Fill(pool, 0), 32)
	require.Len(t, a.Fill(pool, 0), 32)
}

func TestVotersRefuseABlockWithTooManySignatures(t *testing.T) {
	a := newArc(t, ring.Arc{})
	entries := make([]wire.Entry, 4097)
	for i := range entries {
		entries[i] = txn.Unsigned(wire.StepHorizon, wire.Txn{})
	}
	_, err := txn.AdmitBlock(a.Trust, a.Directory, a.Context.Arc, entries, a.Time)
	require.ErrorIs(t, err, txn.ErrTooMuchWork)
}

func TestOneStepDoesBoundedWork(t *testing.T) {
	// Each gives a step that would go through 40 MiB, and its verdict.
	for name, prepare := range map[string]func(a testArc) (wire.Entry, wire.Verdict){
		"trims": func(a testArc) (wire.Entry, wire.Verdict) {
			x, y := a.NameIn(ring.Arc{}, 0), a.NameIn(ring.Arc{}, 1)
			for range 40 {
				a.do(wire.Op{Kind: wire.OpAppend, Name: x, Value: wire.Blob(megabyte)})
			}
			trim := func(name wire.Name) wire.Op { return wire.Op{Kind: wire.OpTrim, Name: name, Item: math.MaxUint64} }
			require.NoError(a.T, a.check(a.Vote(a.request(trim(x)))), "any one list can be trimmed")
			return a.Vote(a.request(trim(x), trim(y))), wire.VerdictTooLarge
		},
		"one id at many positions": func(a testArc) (wire.Entry, wire.Verdict) {
			all := a.request()
			for i := range 10 {
				x := a.NameIn(ring.Arc{}, i)
				one := a.request(put(x, megabyte), get(x), get(x), get(x), get(x), remove(x))
				one.ID, all.Ops = all.ID, append(all.Ops, remove(x))
				a.expect(wire.VerdictCommitted, one)
			}
			return a.Vote(all), wire.VerdictWait
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArc(t, ring.Arc{})
			entry, verdict := prepare(a)
			pool := txn.NewPool()
			require.NoError(t, pool.Add(entry, 0))
			require.Equal(t, verdict, resultOf(a.Fill(pool, 0)[0]).Verdict)
		})
	}
}

func TestSweepsAndChoresDoBoundedWork(t *testing.T) {
	a, b, x, y := twoArcs(t)
	a.do(put(x, megabyte))
	big := put(y, megabyte)
	for range 20 {
		a.do(get(x), get(x), get(x), get(x), put(x, megabyte))
		b.expect(wire.VerdictYes, a.request(get(x), wire.Op{Kind: big.Kind, Name: b.NameIn(b.Context.Arc, *a.requests), Value: big.Value}, put(x, megabyte), put(x, megabyte), put(x, megabyte)))
	}
	var chore wire.Txn
	for cursor := []byte{}; cursor != nil; {
		var votes []txn.SharedVote
		votes, cursor = txn.SharedVotes(a.State, a.Context.Arc, cursor, 100)
		for _, vote := range votes {
			chore.Ops = append(chore.Ops, vote.Forget)
		}
	}
	require.Len(t, chore.Ops, 20)
	for arc, entry := range map[testArc]wire.Entry{a: txn.Unsigned(wire.StepForget, chore), b: txn.Unsigned(wire.StepHorizon, wire.Txn{})} {
		state := &metered{Reader: a.State}
		arc.Tally.Debt = 10_000
		txn.Execute(kv.NewLayer(state), arc.Context, []wire.Entry{entry})
		require.Less(t, state.bytes, 50<<20, "of 80 MiB")
	}
}

func TestAnEntryKeepsOneWordFromEachArc(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(add(x, 1), add(y, 1))
	padded := a.Vote(request)
	for range 100 {
		yes := b.vote(request)
		padded.Evidence = append(padded.Evidence, txn.Evidence(&yes))
	}
	require.Len(t, txn.Only(&padded, 0).Evidence, 1)
}
