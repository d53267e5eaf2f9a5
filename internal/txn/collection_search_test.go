package txn_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var itemHistories = flag.Uint64("item-histories", 12, "how many histories of a collection or a capped list to search")

// itemSearch runs one key against a plain slice.
type itemSearch struct {
	ledger
	random  *rand.Rand
	capped  bool
	want    []wire.Item
	pending []wire.Txn
	// highest is the greatest id that any reader has seen.
	highest uint64
	expires wire.Time
	// pinned is what the pin with that label holds.
	label  []byte
	pinned []wire.Item
	// reached counts the rare steps.
	reached map[string]int
}

func TestNoMixOfIntentsTrimsExpiriesPinsAndSplitsLosesAnItem(t *testing.T) {
	reached := map[string]int{}
	for seed := range *itemHistories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &itemSearch{ledger: newLedger(t), random: rand.New(rand.NewPCG(seed, 3)), capped: seed%3 == 2, reached: reached}
			for range 300 {
				s.step()
				s.compare()
			}
		})
	}
	for _, step := range []string{"overtaken", "aborted", "expired", "pinned", "split"} {
		require.NotZero(t, reached[step], step)
	}
}

func (s *itemSearch) step() {
	switch n := s.random.IntN(40); {
	case n < 8:
		if t := s.request(s.ops()...); s.voteHere(t) == wire.VerdictCommitted {
			s.apply(t)
		}
	case n < 22:
		if t := s.request(append(s.ops(), add(s.account, 1))...); s.voteHere(t) == wire.VerdictYes {
			s.pending = append(s.pending, t)
		}
	case n < 36:
		s.resolveSome()
	case n < 38:
		s.Pass(200 * time.Millisecond)
		s.other.Pass(200 * time.Millisecond)
	case n == 38 && len(s.pending) == 0 && s.label == nil:
		s.label, s.pinned = s.pin(uint64(*s.requests)), slices.Clone(s.want)
		s.reached["pinned"]++
	case n == 39 && s.Context.Arc.Depth < 5:
		for _, half := range s.Split() {
			if half.Arc.Contains(s.history.Position(s.Grant.Card.App)) {
				s.Arc, s.label = half, nil
				s.reached["split"] += len(s.pending)
			}
		}
	}
}

func (s *itemSearch) ops() (ops []wire.Op) {
	for range 1 + s.random.IntN(3) {
		op := insert(s.history, fmt.Sprint(s.random.Uint64()))
		if s.capped {
			op.Kind, op.Newest = wire.OpAppend, s.random.Uint64N(12)
		}
		switch n := s.random.IntN(40); {
		case n == 0:
			op = wire.Op{Kind: wire.OpDelete, Name: s.history}
		case n < 6 && len(s.want) > 0:
			op = trimTo(s.history, s.want[s.random.IntN(len(s.want))].ID)
		case n == 6:
			op = get(s.history)
		case n < 20:
			op.TTL = 500
		}
		ops = append(ops, op)
	}
	return ops
}

// voteHere also notes that the key has lapsed, which a vote that nothing hinders sees to.
func (s *itemSearch) voteHere(t wire.Txn) wire.Verdict {
	verdict := resultOf(s.vote(t)).Verdict
	if s.expires != 0 && s.expires <= s.Time && verdict != wire.VerdictWait && verdict != wire.VerdictRetry {
		require.Empty(s.T, s.pending)
		s.want = nil
		s.reached["expired"]++
	}
	return verdict
}

// resolveSome ends a few intents in one block, in any order.
func (s *itemSearch) resolveSome() {
	var block []wire.Entry
	for range min(len(s.pending), 1+s.random.IntN(2)) {
		i := s.random.IntN(len(s.pending))
		t := s.pending[i]
		s.pending = slices.Delete(s.pending, i, i+1)
		vote := wire.Result{Ticket: wire.Ticket{Body: t.Hash(), Step: wire.StepVote}, App: t.App, ID: t.ID, Verdict: wire.VerdictRetry}
		if s.random.IntN(4) > 0 {
			vote.Verdict = wire.VerdictYes
			s.apply(t)
			s.reached["overtaken"] += i
		} else {
			s.reached["aborted"]++
		}
		block = append(block, txn.Unsigned(wire.StepResolve, t, s.other.Forge(vote)))
	}
	s.Commit(block...)
}

// apply leaves a new item's id to its first reader.
func (s *itemSearch) apply(t wire.Txn) {
	for _, op := range t.Ops {
		switch op.Kind {
		case wire.OpInsert, wire.OpAppend:
			if s.want = append(s.want, wire.Item{Value: op.Value}); op.Newest != 0 {
				s.want = s.want[max(len(s.want)-int(op.Newest), 0):]
			}
		case wire.OpTrim:
			s.want = slices.DeleteFunc(s.want, func(item wire.Item) bool { return item.ID != 0 && item.ID <= op.Item })
		case wire.OpDelete:
			s.want = nil
		}
	}
}

func (s *itemSearch) compare() {
	if _, ok := txn.Answer(s.State, s.Context.Arc, s.query(lookAfter(s.history, 0))); !ok {
		require.Len(s.T, s.pending, 1, "only an intent that has the key alone holds a look up")
		s.expires = 0
		return
	}
	whole := s.read(lookAfter(s.history, 0))
	require.Equal(s.T, valuesOf(wire.OpResult{Items: s.want}), valuesOf(whole))
	require.EqualValues(s.T, len(s.want), whole.Number)
	for i, item := range whole.Items {
		if s.want[i].ID == 0 {
			require.Greater(s.T, item.ID, s.highest, "a cursor has passed it")
			s.want[i].ID, s.highest = item.ID, item.ID
		}
	}
	writes := func(t wire.Txn) bool { return txn.Writes(&wire.Txn{Ops: t.Ops[:len(t.Ops)-1]}) }
	require.Equal(s.T, slices.ContainsFunc(s.pending, writes), whole.Pending != 0)
	s.expires = whole.Expires

	var backward []wire.Item
	for tail := lookAfter(s.history, 0); len(backward) < len(s.want); tail.Item = backward[0].ID {
		tail.Newest = 1 + s.random.Uint64N(4)
		page := s.read(tail)
		backward = slices.Concat(page.Items, backward)
		require.Equal(s.T, len(backward) < len(s.want), page.More)
	}
	require.Equal(s.T, slices.Concat(s.want), backward)
	if s.label != nil {
		require.Equal(s.T, slices.Concat(s.pinned), s.read(wire.Op{Kind: wire.OpGet, Name: s.history, Label: s.label}).Items)
	}
}
