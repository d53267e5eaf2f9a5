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

// A vote that came sooner could be relayed past the gate, and take an intent.
func TestAClientThatKnowsABusyKeySendsItsArcOnlyTheWord(t *testing.T) {
	w := newWorld(t, 1)
	x, busy, d := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(w.arcs[1].Arc.Arc, 0), w.newDriver()
	w.makeBusy(busy)
	require.Equal(t, Committed, w.await(d, txntest.ID(1), 5*time.Second, add(x, -1), add(busy, 1)).Code)
	require.NotNil(t, w.sentBack)
	w.sentBack = nil
	require.Equal(t, Committed, w.await(d, txntest.ID(2), 5*time.Second, add(x, -1), add(busy, 1)).Code)
	require.Nil(t, w.sentBack)
	require.True(t, hasWord(w.arcs[1].seen[len(w.arcs[1].seen)-1]))
}

func TestWordsAloneKeepAKeyBusyAndAResendOffIt(t *testing.T) {
	w := newWorld(t, 1)
	last, from := w.arcs[1], host.Sender{Grant: &w.Grant}
	x, busy := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(last.Arc.Arc, 0)
	request := func(id int) wire.Txn {
		return wire.Txn{App: w.Grant.Card.App, ID: txntest.ID(id), Ops: []wire.Op{add(x, -1), add(busy, 1)}}
	}
	passes := func(signed wire.Signed, insists bool) bool {
		return len(last.gate.Sort(from, last.Arc.Arc, &wire.Submit{Insists: insists, Entries: []wire.Entry{{Step: wire.StepVote, Signed: signed}}}).Entries) > 0
	}
	for id := range 100 {
		require.True(t, passes(txn.Vouch(w.Trust, w.Signer, &w.Grant, request(id), last.Arc.Arc), false))
	}
	plain := w.Vote(request(100)).Signed
	for range 2 {
		w.sentBack = nil
		require.False(t, passes(plain, false))
		require.True(t, w.sentBack.Requests[0].Crowded)
	}
	require.True(t, passes(plain, true))
}
