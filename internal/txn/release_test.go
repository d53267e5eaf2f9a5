package txn_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// These are what the tests compute when they are run in those releases' trees.
const (
	firstRelease  = "3608b484538beaeecac5e698ee414c64c4876c456f34379ca19fcff5d78f47e9"
	secondRelease = "681316b8ac56b2757edb40155c1349d0271132321076041376a5f327305b6b8f"
)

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

// The second release's blocks add splits, marks, quotas by width, clocks that go back, and evidence
// from arcs that hold none of a transaction's keys.
func TestRules4GiveWhatTheSecondReleaseGave(t *testing.T) {
	a, b, _, _ := twoArcs(t)
	card := a.Grant.Card
	card.QuotaBytes, card.WholeRing = 40_000, true
	a.Carry(card)
	a.Rules, b.Rules = 4, 4
	arcs, random, sum := []*txntest.Arc{a.Arc, b.Arc}, rand.New(rand.NewPCG(3, 4)), sha256.New()
	var keys []wire.Name
	for i := range 24 {
		keys = append(keys, a.NameIn(arcs[i%2].Arc, i/2))
	}
	now, ahead := a.Time, time.Duration(0)
	draw := func() wire.Txn {
		request := a.request()
		request.Born = now.Add(time.Duration(random.IntN(30)/29) * 3 * time.Hour)
		request.Deadline = now.Add([]time.Duration{-2 * time.Hour, -time.Second, 2 * time.Minute, 10 * time.Second}[min(random.IntN(30), 3)])
		for range 1 + random.IntN(3) {
			op := wire.Op{Kind: wire.OpGet, Name: keys[random.IntN(len(keys))], Amount: wire.WantMark}
			switch random.IntN(9) {
			case 0:
				kind := []wire.CheckKind{wire.CheckExists, wire.CheckAbsentSince}[random.IntN(2)]
				request.Checks = append(request.Checks, wire.Check{Kind: kind, Name: op.Name, Version: random.Uint64N(9)<<8 | random.Uint64N(4)})
			case 1:
				op = take(op.Name, random.Int64N(9)-6)
			case 2, 3, 4, 5:
				op.Kind = []wire.OpKind{wire.OpPut, wire.OpDelete, wire.OpAppend, wire.OpAppend, wire.OpTrim}[random.IntN(5)]
				op.Value, op.Item, op.Amount = make([]byte, random.IntN(900)), a.Height<<16, 0
			}
			request.Ops = append(request.Ops, op)
		}
		if random.IntN(20) == 0 {
			request.ID = txntest.ID(*a.requests - random.IntN(5))
		}
		return request
	}
	verdicts := map[wire.Verdict]bool{}
	send := func(to *txntest.Arc, entry wire.Entry) (evidence []wire.Receipt) {
		if entry.Step <= wire.StepProbe && !slices.ContainsFunc(txn.Positions(&entry.Signed.Txns[0]), to.Arc.Contains) {
			return nil
		}
		to.Time, to.Full = max(now, txn.Settled(to.State, to.Context)), random.IntN(10) == 0
		receipt := to.Replay(entry)[0]
		verdicts[resultOf(receipt).Verdict] = true
		sum.Write(wire.Append(wire.Bytes(resultOf(receipt)), &to.Tally))
		return []wire.Receipt{txn.Evidence(&receipt)}
	}
	sendAll := func(entry wire.Entry) (evidence []wire.Receipt) {
		for _, to := range arcs {
			evidence = append(evidence, send(to, entry)...)
		}
		return evidence
	}
	var later []func()
	var last wire.Txn
	for step := range 4000 {
		request := draw()
		if step > 0 && random.IntN(10) == 0 {
			request.ID, request.Checks, request.Ops = last.ID, last.Checks, last.Ops
		}
		last = request
		vote := a.Vote(request)
		first := send(arcs[random.IntN(len(arcs))], vote)
		if random.IntN(2) == 0 {
			vote.Evidence = first
		}
		later = append(later, func() {
			evidence := append(first, sendAll(vote)...)
			if random.IntN(20) == 0 { // an arc says no, whether or not it has a key
				stranger := arcs[random.IntN(len(arcs))]
				evidence = append(evidence, stranger.Forge(wire.Result{Ticket: txn.Tickets(&vote)[0], Verdict: wire.VerdictRetry}))
			}
			sendAll(txn.Unsigned(wire.StepResolve, request, evidence...))
			sendAll(txn.Unsigned(wire.StepProbe, request))
		})
		for ; len(later) > random.IntN(3); later = later[1:] {
			later[0]()
		}
		if now = now.Add(100 * time.Millisecond); random.IntN(60) == 0 {
			was := ahead
			ahead = []time.Duration{0, 0, 0, 20 * time.Minute, 30 * time.Hour}[random.IntN(5)]
			now = now.Add(ahead - was + time.Duration(random.IntN(90))*time.Minute)
			var chore wire.Txn
			one := arcs[random.IntN(len(arcs))]
			votes, _ := txn.SharedVotes(one.State, one.Arc, nil, txn.MaxOps)
			for _, vote := range votes {
				chore.Ops = append(chore.Ops, vote.Forget)
			}
			send(one, txn.Unsigned(wire.StepForget, chore, sendAll(txn.Unsigned(wire.StepHorizon, wire.Txn{}))...))
		}
		if step%1000 >= 997 {
			i := step % 1000 % len(arcs)
			if halves := arcs[i].Split(); halves != nil {
				arcs = slices.Replace(arcs, i, i+1, halves...)
			}
		}
	}
	a.State.Scan(kv.Prefixed([]byte("d")), func(key, value []byte) bool {
		sum.Write(append(key[:len(key):len(key)], value...))
		return true
	})
	require.GreaterOrEqual(t, len(verdicts), 14)
	require.Greater(t, len(arcs), 8)
	require.Equal(t, secondRelease, hex.EncodeToString(sum.Sum(nil)))
}
