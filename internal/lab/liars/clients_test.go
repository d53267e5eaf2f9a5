package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// twoArcs gives a key in each half of a ring.
func twoArcs(t *testing.T) (w *world, near, far string) {
	t.Helper()
	w = newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(32), Arcs: 2})
	near, far = "key", "key"
	for i := 0; ring.ArcAt(w.writer.Position(near), 1).Contains(w.writer.Position(far)); i++ {
		far = fmt.Sprint("key", i)
	}
	return w, near, far
}

func putAll(id, value string, keys ...string) client.Txn {
	t := client.Txn{RequestID: id}
	for _, key := range keys {
		t.Ops = append(t.Ops, client.Op{Kind: client.OpPut, Key: key, Value: []byte(value)})
	}
	return t
}

// onlyTo keeps an app's entries from every arc but a key's.
func onlyTo(app *simring.App, key string) {
	app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && !ring.ArcAt(app.Position(key), 1).Contains(submit.Position) {
			return nil
		}
		return m
	})
}

// expectWholeAndFree checks that two keys were written together or not at all, and are not locked.
func (w *world) expectWholeAndFree(near, far string) {
	w.t.Helper()
	reply, err := w.reader.Do(client.Op{Kind: client.OpGet, Key: near}, client.Op{Kind: client.OpGet, Key: far})
	require.NoError(w.t, err)
	require.Equal(w.t, string(reply.Results[0].Value), string(reply.Results[1].Value))
	call := w.writer.Go(putAll("", "later", near, far))
	_, err = call.Wait()
	require.NoError(w.t, err)
	require.Less(w.t, call.Took, 2*time.Second)
}

func TestHalfSentTransactionEndsWhole(t *testing.T) {
	t.Parallel()
	w, near, far := twoArcs(t)
	liar := w.NewApp("shop")
	onlyTo(liar, near)
	liar.Go(putAll("", "half", near, far))
	w.Run(2 * time.Second)
	liar.PowerOff()
	w.expectWholeAndFree(near, far)
}

func TestOneRequestIDWithTwoContentsEndsWhole(t *testing.T) {
	t.Parallel()
	w, near, far := twoArcs(t)
	left, right := w.NewApp("shop"), w.NewApp("shop")
	onlyTo(left, near)
	onlyTo(right, far)
	left.Go(putAll("same", "left", near, far))
	right.Go(putAll("same", "right", near, far))
	w.Run(2 * time.Second)
	left.PowerOff()
	right.PowerOff()
	w.expectWholeAndFree(near, far)
}

// The thief has a valid card, knows the victim's blinded names, and has f voters on its side, the
// coordinator among them, who put its entries straight into blocks.
func TestAnotherAppsKeysAreOutOfReach(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	var seen *wire.Submit
	w.writer.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok {
			seen = submit
		}
		return m
	})
	require.NoError(t, w.writer.Put("k", "mine"))
	coordinator, thief := w.Coordinator(0), w.NewApp("thief")
	theft := seen.Entries[0].Signed.Txns[0]
	theft.ID[0]++
	theft.Ops = []wire.Op{{Kind: wire.OpDelete, Name: theft.Ops[0].Name}}
	signer := sim.Scheme.Signer(thief.File.Signing)
	borrowed := seen.Entries[0].Signed
	borrowed.Txns = []wire.Txn{theft}
	thefts := []wire.Entry{
		{Step: wire.StepVote, Signed: txn.Sign(coordinator.Trust, signer, &thief.File.Grant, theft)},
		{Step: wire.StepVote, Signed: txn.Sign(coordinator.Trust, signer, &w.writer.File.Grant, theft)},
		{Step: wire.StepVote, Signed: borrowed},
		txn.Unsigned(wire.StepResolve, theft),
	}
	refusals := 0
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if _, ok := m.(*wire.Refusal); ok && to == thief.Host {
			refusals++
		}
		_, answered := m.(*wire.Answers)
		require.False(t, answered && to == thief.Host)
		return true
	})
	thief.Process().Send(coordinator.Addr(), &wire.Read{Position: seen.Position, Cohort: seen.Cohort, Queries: []wire.Query{
		{App: theft.App, Ops: []wire.Op{{Kind: wire.OpGet, Name: theft.Ops[0].Name}}},
	}})
	thief.Process().Send(coordinator.Addr(), &wire.Submit{Position: seen.Position, Cohort: seen.Cohort, Entries: thefts})
	w.Run(time.Second)
	require.GreaterOrEqual(t, refusals, 4)

	for i, p := range w.nextCoordinators() {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if proposal, ok := m.(*wire.Proposal); ok {
				return edited(proposal, func(b *wire.Block) { b.Entries = append(slices.Clone(b.Entries), thefts[i%len(thefts)]) })
			}
			return m
		})
	}
	w.round()
	got, err := w.reader.Get("k")
	require.NoError(t, err)
	require.Equal(t, "mine", string(got.Value))
}
