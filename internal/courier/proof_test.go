package courier_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// forgery spoils a proof by the cohort that signs it, its signatures or its contents.
type forgery struct {
	signer   func(w *world, replaced *couriertest.Cohort) *couriertest.Cohort
	quorum   func(*wire.Quorum)
	contents []wire.OpResult
}

var forgeries = map[string]forgery{
	"another arc's cohort": {signer: func(w *world, _ *couriertest.Cohort) *couriertest.Cohort { return w.At(high) }},
	"a replaced cohort":    {signer: func(_ *world, replaced *couriertest.Cohort) *couriertest.Cohort { return replaced }},
	"an invented cohort": {signer: func(w *world, _ *couriertest.Cohort) *couriertest.Cohort {
		return w.Invent(w.At(low).Arc.Arc, 7, w.Outsiders()[:7])
	}},
	"one signature short":    {quorum: func(q *wire.Quorum) { q.Signers, q.Signatures = q.Signers>>1, q.Signatures[:4] }},
	"one voter's twice":      {quorum: func(q *wire.Quorum) { q.Signatures[1] = q.Signatures[0] }},
	"seats beyond the last":  {quorum: func(q *wire.Quorum) { q.Signers <<= 40 }},
	"contents changed after": {contents: []wire.OpResult{{Number: 1}}},
}

func (f forgery) reply(c *couriertest.Cohort, m wire.Message) wire.Message {
	var quorum *wire.Quorum
	switch request := m.(type) {
	case *wire.Submit:
		receipt := c.Receipt(request)
		m, quorum, receipt.Results[0].Result.Ops = receipt, &receipt.Cert.Quorum, f.contents
	case *wire.Read:
		answers := c.Answers(request)
		m, quorum, answers.Answers[0].Answer.Ops = answers, &answers.Quorum, f.contents
	default:
		return c.Located(low)
	}
	if f.quorum != nil {
		f.quorum(quorum)
	}
	return m
}

func TestForgedProofsAreNeverDelivered(t *testing.T) {
	for name, f := range forgeries {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			replaced := w.At(low)
			c := replaced.HandOver(replaced.Peers, replaced.Arc.Arc)[0]
			w.read(low)
			w.Run(time.Second)
			signer := c
			if f.signer != nil {
				signer = f.signer(w, replaced)
			}
			for _, p := range c.Peers {
				p.Script = func(m wire.Message) bool {
					p.Say(f.reply(signer, m))
					return true
				}
			}
			write, read := w.submit(low), w.read(low)
			w.Run(3 * time.Second)
			require.Zero(t, write.calls+read.calls)

			for _, p := range c.Peers {
				p.Script = nil
			}
			w.Run(3 * time.Second)
			require.Equal(t, []int{1, 1}, []int{write.calls, read.calls})
		})
	}
}

func TestAnOldAnswerDoesNotFitANewRead(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	w.read(low)
	w.Run(time.Second)
	old := c.Answers(couriertest.Only[*wire.Read](w.Host)[0])
	c.Lead().Silent = true
	o := w.read(low)
	c.Lead().Say(old)
	w.Run(time.Second)
	require.Zero(t, o.calls)
}

func TestAReceiptFromAnUnknownCohortWaitsForItsLineage(t *testing.T) {
	w := warmWorld(t)
	old := w.At(low)
	heir := old.HandOver(old.Peers, old.Arc.Arc)[0]
	submits := 0
	heir.Lead().Script = func(m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		if ok {
			submits++
			heir.Lead().Say(heir.Receipt(submit))
		}
		return ok
	}
	o := w.submit(low)
	w.Run(time.Second)
	require.Equal(t, heir.ID, o.Cohort.ID)
	require.Equal(t, 2*roundTrip, o.took)
	require.Equal(t, 1, submits)
}

func refuse(p *couriertest.Peer, reason wire.Reason, when func(*wire.Txn) bool) {
	p.Script = func(m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		if !ok {
			return false
		}
		rest := *submit
		rest.Entries = nil
		for _, entry := range submit.Entries {
			refusal, bad := &wire.Refusal{Cohort: submit.Cohort, Reason: reason, Reachable: 4}, false
			for _, txn := range entry.Signed.Txns {
				refusal.Requests, bad = append(refusal.Requests, txn.Hash()), bad || when == nil || when(&txn)
			}
			if bad {
				p.Say(refusal)
			} else {
				rest.Entries = append(rest.Entries, entry)
			}
		}
		p.Serve(&rest)
		return true
	}
}

func TestARefusalNeedsMoreThanFVoters(t *testing.T) {
	for refusers, believed := range map[int]bool{2: false, 3: true} {
		w := warmWorld(t)
		for _, p := range append(w.At(low).Peers[:refusers:refusers], w.At(high).Peers...) {
			refuse(p, wire.ReasonDenied, nil)
		}
		o := w.submit(low)
		w.Run(time.Second)
		require.Equal(t, 1, o.calls)
		require.Equal(t, believed, o.Refusal != nil)
	}
}

func TestOneBadTransactionDoesNotSinkItsBatch(t *testing.T) {
	w := warmWorld(t)
	entries := w.batch(3)
	for _, p := range w.At(low).Peers {
		refuse(p, wire.ReasonInvalid, func(txn *wire.Txn) bool { return txn.ID == entries[1].Signed.Txns[0].ID })
	}
	all := []*outcome{w.send(low, entries[0]), w.send(low, entries[1]), w.send(low, entries[2])}
	w.Run(time.Second)
	for i, o := range all {
		require.Equal(t, 1, o.calls)
		require.Equal(t, i == 1, o.Refusal != nil)
	}
}

func TestAnotherArcsCohortProvesNothing(t *testing.T) {
	w := warmWorld(t)
	w.read(high)
	w.Run(time.Second)
	for _, p := range w.At(low).Peers {
		p.Script = func(m wire.Message) bool {
			p.Say(forgery{}.reply(w.At(high), m))
			return true
		}
	}
	o := w.read(low)
	w.Run(time.Second)
	require.Zero(t, o.calls)
}

// A caller would take it to cover other arcs' keys, or would find its own key still open and ask again at once.
func TestAResultThatNamesAnotherArcIsNeverDelivered(t *testing.T) {
	for name, arc := range map[string]ring.Arc{"the whole ring": {}, "the other half": ring.ArcAt(high, 1), "a sliver": ring.ArcAt(low, ring.MaxDepth)} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			c := w.At(low)
			liar, cohort := *c, *c.Cohort
			cohort.Arc.Arc, liar.Proved = arc, &lineage.Proved{Cohort: &cohort}
			for _, p := range c.Peers {
				p.Script = func(m wire.Message) bool {
					submit, ok := m.(*wire.Submit)
					if ok {
						p.Say(liar.Receipt(submit))
					}
					return ok
				}
			}
			write := w.submit(low)
			w.Run(3 * time.Second)
			require.Zero(t, write.calls)
		})
	}
}

func TestASharedAnswerCountsOnlyIfItsNonceCameFromTheReadersQuery(t *testing.T) {
	for name, lie := range map[string]func(leaves []wire.Hash, asked *wire.Query){
		"none":             func([]wire.Hash, *wire.Query) {},
		"an earlier tree":  func(leaves []wire.Hash, _ *wire.Query) { leaves[1] = wire.Hash{2} },
		"an earlier nonce": func(_ []wire.Hash, asked *wire.Query) { asked.Nonce = wire.ID{1} },
		"another key":      func(_ []wire.Hash, asked *wire.Query) { asked.Ops = []wire.Op{{Kind: wire.OpGet, Item: 1}} },
	} {
		w := warmWorld(t)
		c := w.At(low)
		for _, p := range c.Peers {
			p.Script = func(m wire.Message) bool {
				read, ok := m.(*wire.Read)
				if !ok {
					return false
				}
				own, asked := read.Queries[0].Hash(), read.Queries[0]
				leaves := []wire.Hash{{1}, own}
				asked.Nonce = wire.ID{}
				lie(leaves, &asked)
				tree := merkle.New(leaves)
				asked.Nonce = cmp.Or(asked.Nonce, wire.SharedNonce(tree.Root()))
				answers := c.Answers(&wire.Read{Queries: []wire.Query{asked}})
				answers.Answers[0].Shared = &wire.Shared{Query: own, Root: tree.Root(), Index: 1, Count: 2, Path: tree.Path(1)}
				p.Say(answers)
				return true
			}
		}
		read := w.read(low)
		w.Run(3 * time.Second)
		require.Equal(t, name == "none", read.calls == 1, name)
	}
}
