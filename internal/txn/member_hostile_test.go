package txn_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	shopPrice, shopStock, shopFunds = 3, 6, 400
	shopSeeds                       = 24
)

// secrets open the hash locks of every request.
var secrets = []wire.ID{{1}, {2}, {3}, {4}, {5}, {6}, {7}}

// shop is an app in which eve pays, buys at a till, posts on a board and reads a notice, and has no right to a vault.
type shop struct {
	*rand.Rand
	owner                testArc
	arcs                 []testArc
	eve, ada, till       *member
	board, notice, vault wire.ID
	names                []wire.Name
	postID               uint64
}

func (s *shop) arcAt(at ring.Position) testArc {
	return s.arcs[slices.IndexFunc(s.arcs, func(a testArc) bool { return a.Context.Arc.Contains(at) })]
}

func (s *shop) read(name wire.Name) wire.OpResult {
	return s.arcAt(name.Position(s.eve.Card.App)).read(get(name))
}

// surplus is what the till has, less the price of all that has gone from it.
func (s *shop) surplus() int64 {
	units := shopStock - s.read(keyIn(s.till.account, 2)).Number
	for _, slot := range []byte{4, 5} {
		if s.read(keyIn(s.till.account, slot)).Kind != wire.KindAbsent {
			units++
		}
	}
	return s.read(s.till.record(txn.RecordFunds)).Number - units*shopPrice
}

func keyIn(group wire.ID, key byte) wire.Name { return wire.Name{Group: group, Key: wire.ID{key}} }

func oneOf[T any](s *shop, all ...T) T { return all[s.IntN(len(all))] }

func openShop(t *testing.T, seed uint64) *shop {
	a := newArc(t, ring.Arc{})
	s := &shop{Rand: rand.New(rand.NewPCG(seed, 1)), owner: a, arcs: []testArc{a}, eve: a.member(1), ada: a.member(2), till: a.member(3)}
	s.board, s.notice, s.vault = wire.ID{1, byte(seed)}, wire.ID{2, byte(seed)}, wire.ID{3, byte(seed)}
	a.do(s.eve.grant(1<<24), s.ada.grant(1<<24))
	for _, m := range []*member{s.eve, s.ada, s.till} {
		a.do(add(m.record(txn.RecordFunds), shopFunds))
	}
	for i, group := range []wire.ID{s.till.account, s.board, s.notice, s.vault, s.ada.account, s.eve.account} {
		a.do(put(keyIn(group, 1), "the owner's"), add(keyIn(group, 2), shopStock), wire.Op{Kind: wire.OpAppend, Name: keyIn(group, 3), Value: wire.Blob("hers too")})
		grant := txn.RecordName(group, txn.RecordGrant, s.eve.Device.Member)
		if i < 3 {
			rights := txn.Rights{Right: []txn.Right{txn.RightBuy, txn.RightPost, txn.RightRead}[i], Pass: s.eve.Acting().Pass, Budget: 1 << 24}
			a.do(put(grant, string(rights.Encode())))
		}
		s.names = append(s.names, keyIn(group, 1), keyIn(group, 2), keyIn(group, 3), keyIn(group, 4), keyIn(group, 5), wire.Name{Group: group, Key: group},
			grant, txn.RecordName(group, txn.RecordFunds, 0), txn.RecordName(group, txn.RecordHistory, 0), txn.RecordName(group, txn.RecordLimit, 0))
	}
	a.do(add(wire.Name{Group: s.till.account, Key: s.till.account}, shopPrice))
	s.postID = s.read(keyIn(s.board, 3)).Items[0].ID
	return s
}

// request begins as an honest payment, purchase or post, and then has a few things changed.
func (s *shop) request(earlier []wire.Entry) wire.Txn {
	signed := wire.Blob(append(txn.Byline{Author: s.eve.Device.Member}.Append(nil), "eve's"...))
	units := 1 + s.Int64N(2)
	t := s.owner.payment(s.eve, oneOf(s, s.ada, s.till, s.till), units*shopPrice)
	switch s.IntN(6) {
	case 0, 1:
		t.Ops = append(t.Ops, take(keyIn(s.till.account, 2), units))
	case 2:
		t.Ops = append(t.Ops, wire.Op{Kind: wire.OpPut, Name: keyIn(s.till.account, oneOf[byte](s, 4, 5)), Value: signed})
	case 3:
		t.Ops, t.Checks = []wire.Op{{Kind: wire.OpAppend, Name: keyIn(s.board, 3), Value: signed}}, nil
		t.Acting.Last = s.board
	case 4:
		op := wire.Op{Kind: oneOf(s, wire.OpPut, wire.OpDelete, wire.OpRemove, wire.OpReplace, wire.OpTrim), Name: oneOf(s, s.names[:30]...), Value: signed, Item: s.postID}
		t.Ops, t.Checks, t.Acting.Last = []wire.Op{op}, nil, op.Name.Group
	}
	for range s.IntN(3) {
		switch i := s.IntN(len(t.Ops)); s.IntN(14) {
		case 0, 1:
			t.Ops = slices.Insert(t.Ops, oneOf(s, 0, len(t.Ops)), wire.Op{Kind: wire.OpKind(1 + s.IntN(18)), Name: oneOf(s, s.names[:20]...), Value: oneOf(s, nil, signed)})
		case 2:
			t.Ops = append(t.Ops, t.Ops[i:]...)
		case 3:
			t.Ops = append(t.Ops[:max(i, 1)], t.Ops[min(max(i, 1)+1, len(t.Ops)):]...)
		case 4:
			t.Ops[i].Name = oneOf(s, s.names...)
		case 5:
			t.Ops[i].Kind = wire.OpKind(1 + s.IntN(18))
		case 6:
			t.Ops[i].Amount = oneOf(s, 0, -t.Ops[i].Amount, t.Ops[i].Amount-1, -txn.MaxAmount, -1<<63)
		case 7:
			t.Ops[i].Min = oneOf(s, nil, new(int64(-9)), new(int64))
		case 8:
			t.Ops[i].Item = oneOf(s, 1<<62, s.postID)
		case 9:
			t.Ops[i].Newest, t.Ops[i].TTL = s.Uint64N(2), wire.Time(s.IntN(2))*wire.Time(0).Add(time.Hour)
		case 10:
			t.Checks = oneOf(s, nil, append(t.Checks, wire.Check{Kind: wire.CheckExists, Name: oneOf(s, s.names...)}))
		case 11:
			t.Acting.Last = oneOf(s, wire.ID{}, oneOf(s, s.names...).Group)
		case 12:
			t.Hashlocks = txn.Hashlocks(secrets[:1+len(txn.Positions(&t))])
		case 13:
			if len(earlier) > 0 {
				t.ID, t.Attempt = oneOf(s, earlier...).Signed.Txns[0].ID, s.Uint32N(3)
			}
		}
	}
	for i := range t.Ops {
		if op := &t.Ops[i]; !txn.IsRecord(op.Name) && op.Kind != wire.OpGet {
			op.Label = signed
		}
	}
	return t
}

// Her coordinators put any step anywhere, with any of the evidence and every word, while arcs split.
func TestAnAlteredClientGetsAMemberNothingBeyondHerRights(t *testing.T) {
	t.Parallel()
	var sold, posts int64
	for seed := range uint64(shopSeeds) {
		s := openShop(t, seed)
		before := map[wire.Name]wire.OpResult{}
		for _, name := range s.names {
			before[name] = s.read(name)
		}
		var sent []wire.Entry
		heard := map[int][]wire.Receipt{}
		step := func(n int, kind wire.Step, at ring.Position, hiddenOneIn int) {
			entry := sent[n]
			if kind != wire.StepVote {
				entry = txn.Unsigned(kind, entry.Signed.Txns[0])
			}
			entry.Signed.Words = []wire.Word{{Body: entry.Signed.Txns[0].Hash(), Secrets: oneOf(s, nil, secrets[:1], secrets[1:])}}
			entry.Evidence = slices.DeleteFunc(slices.Clone(heard[n]), func(wire.Receipt) bool { return s.IntN(hiddenOneIn) == 0 })
			if a := s.arcAt(at); a.Admit(entry) == nil {
				surplus := s.surplus()
				heard[n] = append(heard[n], txn.Evidence(&a.Commit(entry)[0]))
				require.GreaterOrEqual(t, s.surplus(), surplus, "seed %d", seed)
			}
		}
		everywhere := func(n int, kinds ...wire.Step) {
			for _, kind := range kinds {
				for _, at := range txn.Positions(&sent[n].Signed.Txns[0]) {
					step(n, kind, at, 1<<30)
				}
			}
		}
		for n := range 60 {
			sent = append(sent, s.owner.signedBy(s.eve, s.request(sent)))
			for range s.IntN(4) {
				m := max(n-s.IntN(3), 0)
				step(m, oneOf(s, wire.StepVote, wire.StepVote, wire.StepResolve, wire.StepProbe), oneOf(s, txn.Positions(&sent[m].Signed.Txns[0])...), 3)
			}
			if s.IntN(4) > 0 {
				everywhere(n, wire.StepVote, wire.StepVote, wire.StepResolve)
			}
			if s.IntN(10) == 0 {
				for _, half := range s.arcAt(oneOf(s, s.names...).Position(s.eve.Card.App)).Split() {
					s.arcs = slices.Insert(s.arcs, 0, testArc{half, s.owner.requests})
				}
			}
		}
		for _, a := range s.arcs {
			a.Time = a.Time.Add(30 * time.Second)
		}
		for _, kind := range []wire.Step{wire.StepProbe, wire.StepResolve} {
			for n := range sent {
				everywhere(n, kind)
			}
		}

		stock, board := keyIn(s.till.account, 2), keyIn(s.board, 3)
		var money int64
		for _, name := range s.names {
			was, is := before[name], s.read(name)
			switch kind, _ := txn.RecordOf(name); {
			case kind == txn.RecordFunds:
				money += is.Number - was.Number
				require.GreaterOrEqual(t, is.Number, map[bool]int64{false: was.Number}[name.Group == s.eve.account], "seed %d", seed)
			case kind == txn.RecordHistory:
			case name == stock:
				require.Equal(t, []any{wire.KindCounter, was.Expires, true}, []any{is.Kind, is.Expires, is.Number >= 0 && is.Number <= was.Number}, "seed %d", seed)
			case name == board:
				require.Equal(t, []any{was.Items[0], was.Expires}, []any{is.Items[0], is.Expires}, "seed %d", seed)
				posts += is.Number - was.Number
			case was.Kind == wire.KindAbsent && kind == 0 && (name.Group == s.board || name.Group == s.till.account):
			default:
				require.Equal(t, was, is, "seed %d changed %v", seed, name)
			}
		}
		require.Zero(t, money, "seed %d", seed)
		sold += shopStock - s.read(stock).Number
	}
	require.Greater(t, min(sold, posts), int64(2*shopSeeds))
}
