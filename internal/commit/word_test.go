package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// makeBusy has a key's coordinator see so many transactions on it that it goes last for the next seconds.
func (w *world) makeBusy(name wire.Name) {
	gate := w.arcAt(name.Position(w.Grant.Card.App)).gate
	for range 1000 {
		gate.traffic.count(appKey{w.Grant.Card.App, name}, useAdd, w.now)
	}
}

func hasWord(entry wire.Entry) bool { return entry.Signed.Last != nil }

func TestABusyKeysArcGetsAWordAndItsClientEveryCertificate(t *testing.T) {
	w := worldOf(t, 1, 2)
	x, y, busy := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(w.arcs[1].Arc.Arc, 0), w.NameIn(w.arcs[2].Arc.Arc, 0)
	w.makeBusy(busy)
	outcome := w.await(w.newDriver(), txntest.ID(1), 5*time.Second, add(x, -1), add(y, -1), add(busy, 2))
	require.Equal(t, Committed, outcome.Code)
	require.Len(t, outcome.Proofs, 3)
	require.Equal(t, wire.VerdictCommitted, resultOf(&outcome.Proofs[2]).Verdict)
	last := w.arcs[2].seen[len(w.arcs[2].seen)-1]
	require.True(t, hasWord(last))
	require.Empty(t, last.Evidence)
	w.pass(time.Second)
	require.Zero(t, w.intents())
}

func TestNoWordIsGivenForAnArcWhoseOpDoesNotSuit(t *testing.T) {
	w := worldOf(t, 1, 2)
	x, y, busy := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(w.arcs[1].Arc.Arc, 0), w.NameIn(w.arcs[2].Arc.Arc, 0)
	d := w.newDriver()
	require.Equal(t, Committed, w.await(d, txntest.ID(1), 5*time.Second, wire.Op{Kind: wire.OpPut, Name: y, Value: []byte("no counter")}).Code)
	w.makeBusy(busy)
	require.Equal(t, Invalid, w.await(d, txntest.ID(2), 5*time.Second, add(x, -1), add(y, -1), add(busy, 2)).Code)
	require.Zero(t, w.await(d, txntest.ID(3), 5*time.Second, get(busy)).Results[0].Number)
}

func TestABusyArcThatIsBehindGetsCertificates(t *testing.T) {
	w, x, busy := standstill(t)
	w.makeBusy(busy)
	require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{2}, 5*time.Second, add(x, -1), add(busy, 1)).Code)
	require.True(t, slices.ContainsFunc(w.arcs[1].seen, hasWord))
	require.NotEmpty(t, w.arcs[1].seen[len(w.arcs[1].seen)-1].Evidence)
}

func TestAGateTakesAShortcutOnlyWhereNoWordWillCome(t *testing.T) {
	w := newWorld(t, 1)
	first, last := w.arcs[0], w.arcs[1]
	x, busy := w.NameIn(first.Arc.Arc, 0), w.NameIn(last.Arc.Arc, 0)
	w.makeBusy(busy)
	released := func(id int, ops ...wire.Op) int {
		vote := w.Vote(wire.Txn{App: w.Grant.Card.App, ID: txntest.ID(id), Deadline: first.Time.Add(minLife), Ops: ops})
		require.Empty(t, last.gate.Sort(host.Sender{Grant: &w.Grant}, last.Arc.Arc, &wire.Submit{Entries: []wire.Entry{vote}}).Entries)
		return len(last.gate.Take(last.Arc.Arc, &wire.Shortcut{Votes: new(txn.Evidence(&first.Commit(vote)[0]))}))
	}
	require.Equal(t, 0, released(1, add(x, -1), add(busy, 1)))
	require.Equal(t, 1, released(2, add(txn.RecordName(x.Group, txn.RecordFunds, 0), -1), add(busy, 1)))
}
