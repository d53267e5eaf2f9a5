package txn_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	smallQuota = 20_000
	farAhead   = 48 * time.Hour
)

func ahead(t wire.Txn, lead time.Duration) wire.Txn {
	t.Born = t.Born.Add(lead)
	return t
}

// stash leaves a kilobyte in a request's outcome, and nothing in the key.
func (a testArc) stash(name wire.Name) wire.Txn {
	return a.request(put(name, strings.Repeat("x", 1000)), get(name), wire.Op{Kind: wire.OpDelete, Name: name})
}

func TestRequestsDatedFarAheadStoreNoMoreThanTheQuota(t *testing.T) {
	for name, send := range map[string]func(testArc, wire.Name){
		"results": func(a testArc, x wire.Name) { a.vote(ahead(a.stash(x), farAhead)) },
		"failed checks": func(a testArc, x wire.Name) {
			a.vote(ahead(a.request(take(x, 1)), farAhead))
		},
		"resends": func(a testArc, x wire.Name) {
			request := a.stash(x)
			a.vote(request)
			a.vote(ahead(request, farAhead))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, _, x, _ := twoArcs(t)
			a.Become(a.Grant.Card.App, smallQuota)
			for range 300 {
				send(a, x)
			}
			a.sweepAfter(3 * txn.Memory)
			require.InDelta(t, smallQuota, a.Tally.Bytes, 1500, "the last request may pass the quota")
			a.expect(wire.VerdictFull, a.request(put(x, "1")))

			a.sweepAfter(farAhead)
			require.Zero(t, a.stored()-a.traces(), "the memos are gone, and the app's count with them")
		})
	}
}

func TestRentFollowsAMemoThroughAnIntentASplitAndItsEnd(t *testing.T) {
	a, b, x, y := twoArcs(t)
	committed := ahead(a.request(get(x), put(y, "1")), farAhead)
	aborted := ahead(a.request(get(x), take(a.NameIn(b.Context.Arc, 1), 1)), farAhead)
	a.resolve(committed, b.expect(wire.VerdictCommitted, committed, a.expect(wire.VerdictYes, committed)))
	a.expect(wire.VerdictYes, aborted)
	a.resolve(aborted, b.expect(wire.VerdictCheckFailed, aborted))
	for _, half := range a.Split() {
		if half.Arc.Contains(x.Position(committed.App)) {
			a.Arc = half
		}
	}
	const emptyKey = 96
	a.Become(committed.App, emptyKey)
	a.expect(wire.VerdictFull, a.request(put(x, "")))

	a.sweepAfter(2 * farAhead)
	b.Pass(2 * farAhead)
	votes, _ := txn.SharedVotes(a.State, a.Context.Arc, nil, 10)
	horizon := b.Commit(txn.Unsigned(wire.StepHorizon, wire.Txn{}))[0]
	a.Commit(txn.Unsigned(wire.StepForget, wire.Txn{Ops: []wire.Op{votes[0].Forget}}, txn.Evidence(&horizon)))
	a.expect(wire.VerdictFull, a.request(put(x, "1")))
	a.do(put(x, ""))
}

func TestOnlyARequestDatedFarAheadNeedsRoomForItsMemo(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Full = true
	first := ahead(a.stash(x), txn.Memory/2)
	a.expect(wire.VerdictCommitted, first)
	a.expect(wire.VerdictFull, ahead(a.stash(x), farAhead))
	first.Attempt++
	a.expect(wire.VerdictDuplicate, first)
}
