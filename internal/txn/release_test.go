package txn_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// firstRelease is what this test computes when it is run in the first release's tree.
const firstRelease = "3608b484538beaeecac5e698ee414c64c4876c456f34379ca19fcff5d78f47e9"

// Blocks that the first release stored are run again, and must come to what its voters signed.
func TestRules3GiveWhatTheFirstReleaseGave(t *testing.T) {
	a, b, _, _ := twoArcs(t)
	a.Become(a.Grant.Card.App, 6000)
	a.Rules, b.Rules = 3, 3
	arcs, random, sum := []testArc{a, b}, rand.New(rand.NewPCG(1, 2)), sha256.New()
	var keys []wire.Name
	for i := range 8 {
		keys = append(keys, a.NameIn(arcs[i%2].Context.Arc, i/2))
	}
	draw := func() wire.Txn {
		request := a.request()
		for range 1 + random.IntN(3) {
			op := wire.Op{Kind: wire.OpGet, Name: keys[random.IntN(len(keys))]}
			switch random.IntN(8) {
			case 0:
				request.Checks = append(request.Checks, wire.Check{Kind: wire.CheckExists, Name: op.Name})
			case 1:
				op = take(op.Name, random.Int64N(9)-6)
			case 2, 3, 4:
				op.Kind = []wire.OpKind{wire.OpPut, wire.OpDelete, wire.OpAppend, wire.OpAppend, wire.OpTrim}[random.IntN(5)]
				op.Value, op.Item = make([]byte, random.IntN(900)), a.Height<<16
			}
			request.Ops = append(request.Ops, op)
		}
		if random.IntN(20) == 0 {
			request.ID = txntest.ID(*a.requests - random.IntN(5))
		}
		if random.IntN(30) == 0 {
			request.Born = request.Born.Add(3 * time.Hour)
		}
		return request
	}
	verdicts := map[wire.Verdict]bool{}
	send := func(to testArc, entry wire.Entry) (evidence []wire.Receipt) {
		if to.Admit(entry) != nil {
			return nil
		}
		to.Full = random.IntN(10) == 0
		receipt := to.Commit(entry)[0]
		verdicts[resultOf(receipt).Verdict] = true
		sum.Write(wire.Append(wire.Bytes(resultOf(receipt)), &to.Tally))
		return []wire.Receipt{txn.Evidence(&receipt)}
	}
	var later []func()
	for range 3000 {
		request, i := draw(), random.IntN(2)
		one, other := arcs[i], arcs[1-i]
		first, vote := send(one, a.Vote(request)), a.Vote(request)
		if random.IntN(2) == 0 {
			vote.Evidence = first
		}
		later = append(later, func() {
			second := send(other, vote)
			send(one, txn.Unsigned(wire.StepResolve, request, second...))
			send(other, txn.Unsigned(wire.StepResolve, request, first...))
			send(one, txn.Unsigned(wire.StepProbe, request))
		})
		for ; len(later) > random.IntN(3); later = later[1:] {
			later[0]()
		}
		if random.IntN(100) == 0 {
			a.Time = a.Time.Add(time.Duration(random.IntN(90)) * time.Minute)
			b.Time = a.Time
			var chore wire.Txn
			votes, _ := txn.SharedVotes(one.State, one.Context.Arc, nil, txn.MaxOps)
			for _, vote := range votes {
				chore.Ops = append(chore.Ops, vote.Forget)
			}
			send(one, txn.Unsigned(wire.StepForget, chore, send(other, txn.Unsigned(wire.StepHorizon, wire.Txn{}))...))
		}
	}
	a.State.Scan(kv.Prefixed([]byte("d")), func(key, value []byte) bool {
		sum.Write(append(key[:len(key):len(key)], value...))
		return true
	})
	require.GreaterOrEqual(t, len(verdicts), 11)
	require.Equal(t, firstRelease, hex.EncodeToString(sum.Sum(nil)))
}
