package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A dishonest app gives a read across arcs the same id as eleven writes with large results. Then it
// goes away. Another app makes one transfer between the same arcs.
func TestNoAppCanLeaveAnIntentForEver(t *testing.T) {
	w := newWorld(t, 1)
	a, b, id := w.arcs[0], w.arcs[1], wire.ID{42}
	app := w.Grant.Card.App
	commit := func(id wire.ID, born wire.Time, ops ...wire.Op) wire.Verdict {
		receipt := a.Commit(a.Vote(wire.Txn{App: app, ID: id, Born: born, Deadline: a.Time.Add(10 * time.Second), Ops: ops}))[0]
		a.finisher.Committed([]wire.Result{receipt.Results[0].Result})
		return receipt.Results[0].Result.Verdict
	}
	read := []wire.Op{get(w.NameIn(b.Context.Arc, 0))}
	for i := range 11 {
		name := w.NameIn(a.Context.Arc, i)
		require.Equal(t, wire.VerdictCommitted, commit(txntest.ID(i+1), a.Time, wire.Op{Kind: wire.OpPut, Name: name, Value: make([]byte, 1<<20)}))
		read = append(read, get(wire.Name{Group: name.Group, Key: wire.ID{1}}))
	}
	require.Equal(t, wire.VerdictYes, commit(id, a.Time, read...))
	for i := range 11 {
		name, century := w.NameIn(a.Context.Arc, i), a.Time.Add(100*365*24*time.Hour)
		commit(id, century, get(name), get(name), get(name), get(name), add(wire.Name{Group: name.Group, Key: wire.ID{2}}, 1))
	}
	w.pass(10 * time.Second)

	w.Become(wire.ID{8}, 0)
	from, to := w.NameIn(a.Context.Arc, 0), w.NameIn(b.Context.Arc, 0)
	require.Equal(t, Committed, w.await(w.newDriver(), txntest.ID(99), 5*time.Second, add(from, -1), add(to, 1)).Code)

	w.pass(time.Minute)
	intents := w.intents()
	a.finisher.Stop() // it would only repeat itself
	w.pass(20 * time.Hour)
	kept, _ := txn.SharedVotes(w.State, b.Context.Arc, nil, 100)
	t.Logf("%d intents after a minute; after 20 hours the other arc still keeps %d votes of the other app", intents, len(kept))
	require.Zero(t, intents)
	require.Empty(t, kept)
}
