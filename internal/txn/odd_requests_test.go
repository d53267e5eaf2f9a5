package txn_test

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (w *traffic) oddNumber() uint64 {
	return anyOf(w, w.Uint64N(8), w.Uint64N(8), 1<<w.IntN(64), 1<<w.IntN(64)-1, math.MaxUint64-w.Uint64N(2), uint64(w.arcs[0].Time))
}

func (w *traffic) oddID() wire.ID {
	return anyOf(w, anyOf(w, w.groups...), txn.AccountGroup(1, 1), txn.RecordName(wire.ID{}, anyOf(w, []txn.RecordKind("gggsflhm")...), wire.ShortID(w.IntN(3))).Key)
}

func (w *traffic) oddBlob() []byte {
	blob := txn.Byline{Generation: txn.Generation(w.IntN(2)), Author: wire.ShortID(w.IntN(3))}.Append(nil)
	for range 4 {
		blob = wire.ShortID(w.oddNumber()).Append(blob)
	}
	return anyOf(w, blob, blob[:w.IntN(len(blob))], txn.PinLabel(w.oddNumber(), w.oddNumber()))
}

// twist gives some of an op's fields values that no client would.
func (w *traffic) twist(op *wire.Op) {
	for range 1 + w.IntN(3) {
		n := w.oddNumber()
		anyOf(w,
			func() { op.Kind = wire.OpKind(1 + w.IntN(int(wire.OpInsert))) },
			func() { op.Name.Group = w.oddID() }, func() { op.Name.Key = w.oddID() },
			func() { op.Label = w.oddBlob() }, func() { op.Value = w.oddBlob() },
			func() { op.Amount = int64(n) }, func() { op.Min = new(int64(n)) }, func() { op.Max = new(int64(n)) },
			func() { op.Item = n }, func() { op.Limit = uint32(n) }, func() { op.Newest = n }, func() { op.Awaits = n },
			func() { op.TTL = wire.Time(n) }, func() { op.TTL, op.Until = 0, wire.Time(n) },
		)()
	}
}

func (w *traffic) oddRequest() *sending {
	s, a := w.request(), w.arcs[0]
	t := *s.txn()
	if t.Ops = slices.Clone(t.Ops); w.onceIn(4) {
		pin := wire.Op{Kind: wire.OpPin, Name: w.name(), Item: w.Uint64N(2), Limit: w.Uint32N(5), Amount: 500}
		t.Checks, t.Ops = nil, anyOf(w, []wire.Op{pin}, []wire.Op{pin}, []wire.Op{{Kind: wire.OpWithdraw, Name: w.name()}},
			txn.AskDebt(w.oddID(), w.oddID()), txn.WriteOff(w.oddID(), w.oddID(), 1), txn.Lend(w.oddID(), w.oddID(), 1))
	}
	if !w.onceIn(4) {
		w.twist(&t.Ops[w.IntN(len(t.Ops))])
	}
	if n := w.oddNumber(); w.onceIn(8) {
		anyOf(w, func() { t.Born = wire.Time(n) }, func() { t.Deadline = wire.Time(n) }, func() { t.Attempt = uint32(n) }, func() { t.ID = w.oddID() })()
	}
	if pass := s.vote.Signed.Grant.Device; pass != nil {
		return &sending{vote: a.signedBy(a.member(pass.Member), t)}
	}
	return &sending{vote: a.Vote(t)}
}

func (w *traffic) oddQuery(a testArc, resolutions []wire.Entry) {
	op := wire.Op{Kind: anyOf(w, wire.OpGet, wire.OpList, wire.OpScan), Name: w.name(), Amount: w.Int64N(8), Item: anyOf(w, 0, a.Height, uint64(a.Context.Arc.Start))}
	w.twist(&op)
	grant := anyOf(w, anyOf(w, w.apps...), anyOf(w, w.members[0]...).Grant)
	query := &wire.Query{App: grant.Card.App, Ops: []wire.Op{op}, Acting: grant.Acting()}
	if txn.AdmitQuery(&grant, a.Context.Arc, query) == nil {
		a.View(resolutions...).Answer(query)
		txn.Touches(kv.NewLayer(a.State), a.Context.Arc, query)
	}
}

func TestNoOddRequestThatVotersTakeFaultsOrDividesThem(t *testing.T) {
	underLiveRules(t, func(t *testing.T, rules uint32) {
		forEachSeed(t, func(t *testing.T, seed uint64) {
			var w *traffic
			w = newTraffic(t, seed, rules, func(a testArc, entries []wire.Entry) []wire.Receipt {
				for range 8 {
					w.oddQuery(a, entries)
				}
				return fillAll(a, slices.DeleteFunc(entries, func(e wire.Entry) bool { return a.screen(nil, e) != nil }))
			})
			w.draw = w.oddRequest
			w.run(600)
			for _, a := range w.arcs {
				a.requireTrueTally()
			}
		})
	})
}
