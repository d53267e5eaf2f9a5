package legacy

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// This is what a workload sends only from rules 6 on: ttls, collections, withdrawals and members. It is as frozen as the rest.

// The rights that a grant can have.
const (
	rightRead = iota + 1
	rightPost
	rightWrite
	rightAccount
	rightTake
)

// upgrade begins an epoch under later rules in every arc.
func (w *workload) upgrade(rules uint32) {
	w.rules = rules
	for _, at := range w.arcs {
		at.Rules, at.Began, at.Tally = rules, at.Time, wire.Tally{Bytes: at.Tally.Bytes}
	}
}

func (w *workload) setClocks(at *Context) {
	if at.Clocks = (wire.Clocks{}); w.rules >= 6 && !w.onceIn(50) {
		at.Clocks = wire.Clocks{Slow: w.now.Add(-oneOf(w, 0, time.Second)), Fast: w.now}
	}
}

// nameExpiries has a chore delete keys that are overdue.
func (w *workload) nameExpiries(chore *wire.Txn) {
	w.stored('l', func(key []byte) {
		if len(chore.Ops) < 512 && w.onceIn(3) {
			chore.Ops = append(chore.Ops, wire.Op{Kind: wire.OpForget, Label: key, Limit: 3})
		}
	})
}

// modernise adds later rules' features to a request, or makes it one of theirs.
func (w *workload) modernise(t *wire.Txn) {
	resent := slices.IndexFunc(w.sent, func(r *request) bool { return r.signed.Txns[0].ID == t.ID })
	switch {
	case resent >= 0:
		if t.Acting = w.sent[resent].signed.Txns[0].Acting; w.onceIn(4) && t.Ops[0].Kind < wire.OpPin {
			t.Checks, t.Ops = nil, []wire.Op{{Kind: wire.OpWithdraw, Name: t.Ops[0].Name}}
		}
		return
	case t.Ops[0].Kind == wire.OpPin:
		return
	case t.Ops[0].Kind != wire.OpLend:
		for i := range t.Ops {
			w.moderniseOp(&t.Ops[i])
		}
	}
	if t.App[0] == 1 {
		return // it has no members
	}
	t.Acting = new(wire.Acting)
	switch member := w.member(); w.IntN(8) {
	case 0, 1:
		t.Checks, t.Ops = nil, w.administer(member)
	case 2:
		w.sealAs(t, 0)
	default:
		w.actAs(t, member)
	}
}

func (w *workload) moderniseOp(op *wire.Op) {
	if op.Name.Key[0]%8 == 7 && op.Kind == wire.OpAppend {
		op.Kind = wire.OpInsert
	}
	if op.Kind != wire.OpGet && w.onceIn(12) {
		*op = wire.Op{Kind: oneOf(w, wire.OpExpire, wire.OpPersist), Name: op.Name}
	}
	switch op.Kind {
	case wire.OpGet:
		op.Newest, op.Awaits = oneOf[uint64](w, 0, 0, 2), oneOf(w, 0, 0, wire.AwaitsNone, w.Uint64())
	case wire.OpTrim:
		op.Newest = oneOf[uint64](w, 0, 0, 2)
	case wire.OpAppend:
		op.Newest, op.Limit = oneOf[uint64](w, 0, 0, 2), oneOf[uint32](w, 0, wire.EmptyIsAbsent)
	}
	creates := slices.Contains([]wire.OpKind{wire.OpPut, wire.OpAdd, wire.OpAppend, wire.OpInsert}, op.Kind)
	switch {
	case op.Kind != wire.OpExpire && (!creates || !w.onceIn(3)):
	case op.Kind == wire.OpPut && w.onceIn(4):
		op.TTL = wire.KeepTTL
	case w.onceIn(3):
		op.Until, op.Awaits = w.now.Add(oneOf(w, -time.Minute, time.Second, time.Hour)), oneOf[uint64](w, 0, wire.RestoredDate)
	default:
		op.TTL = oneOf[wire.Time](w, 500, 60_000, 1<<25)
	}
}

func (w *workload) member() wire.ShortID { return wire.ShortID(1 + w.IntN(3)) }

func record(group wire.ID, kind byte, member wire.ShortID) wire.Name {
	return wire.Name{Group: group, Key: wire.ID(member.Append([]byte{255, 255, 255, 255, 255, 255, 255, kind}))}
}

func accountOf(member wire.ShortID) wire.ID {
	return wire.ID(member.Append(wire.ShortID(1).Append(nil)))
}

func byline(generation byte, author wire.ShortID) []byte {
	return author.Append([]byte{0, 0, 0, 0, 0, generation})
}

// administer is what an owner does to a member. A member's pass has the member's own number.
func (w *workload) administer(member wire.ShortID) []wire.Op {
	grant := func(group wire.ID, right byte) wire.Op {
		rights := binary.BigEndian.AppendUint64(member.Append(append(byline(1, 0), right)), oneOf[uint64](w, 1500, 1<<20, 1<<23))
		return wire.Op{Kind: wire.OpPut, Name: record(group, 'g', member), Value: rights}
	}
	group, account := w.name().Group, accountOf(member)
	switch w.IntN(8) {
	case 0:
		return []wire.Op{{Kind: wire.OpDelete, Name: record(oneOf(w, group, account), 'g', member)}}
	case 1:
		return []wire.Op{{Kind: wire.OpPut, Name: record(oneOf(w, group, account), 's', 0), Value: append(byline(1, 0), byline(1, 0)...)}}
	case 2, 3:
		return []wire.Op{grant(account, rightAccount), {Kind: wire.OpAdd, Name: record(account, 'f', 0), Amount: 9}}
	}
	return []wire.Op{grant(group, oneOf[byte](w, rightRead, rightPost, rightPost, rightWrite, rightWrite, rightWrite, rightTake))}
}

// sealAs puts a byline before all that a request writes.
func (w *workload) sealAs(t *wire.Txn, author wire.ShortID) {
	by := byline(byte(1+w.IntN(20)/19), author)
	for i := range t.Ops {
		for _, blob := range []*wire.Blob{&t.Ops[i].Label, &t.Ops[i].Value} {
			if len(*blob) > 0 {
				*blob = slices.Concat(by, *blob)
			}
		}
	}
}

func (w *workload) actAs(t *wire.Txn, member wire.ShortID) {
	t.Acting.Member, t.Acting.Pass = member, member
	member.Append(t.ID[:0])
	switch first := t.Ops[0]; {
	case first.Kind == wire.OpLend:
		w.borrowAs(t, member)
	case w.onceIn(3):
		w.pay(t, member, 1+member%3)
	case w.onceIn(12):
		name := record(first.Name.Group, 'g', member)
		t.Checks, t.Ops = nil, []wire.Op{{Kind: wire.OpGet, Name: name}, {Kind: wire.OpDelete, Name: name}}
	default:
		if w.onceIn(2) {
			t.Checks, t.Ops = nil, t.Ops[:1]
		}
		w.sealAs(t, member)
		t.Acting.Last = oneOf(w, wire.ID{}, first.Name.Group)
	}
}

// borrowAs asks for room in a group or an account, or for a loan to it, which may have a sponsor.
func (w *workload) borrowAs(t *wire.Txn, member wire.ShortID) {
	lender, borrower, parts := t.Ops[0].Name.Group, oneOf(w, w.name().Group, accountOf(w.member())), 1+w.Int64N(1<<15)
	if t.Ops = []wire.Op{{Kind: wire.OpLend, Name: wire.Name{Group: borrower}}}; lender == borrower || w.onceIn(4) {
		return
	}
	t.Acting.Last, t.Ops = lender, []wire.Op{
		{Kind: wire.OpLend, Name: wire.Name{Group: lender, Key: borrower}, Amount: parts},
		{Kind: wire.OpLend, Name: wire.Name{Group: borrower, Key: lender}, Amount: -parts},
	}
	if w.onceIn(4) {
		t.Ops = append(t.Ops, wire.Op{Kind: wire.OpLend, Name: wire.Name{Group: accountOf(member)}})
	}
}

func (w *workload) pay(t *wire.Txn, payer, payee wire.ShortID) {
	from, to, amount := accountOf(payer), accountOf(payee), 1+w.Int64N(5)
	entry := byline(1, payer)
	for _, field := range []wire.ShortID{payee, wire.ShortID(amount), payer, 0} {
		entry = field.Append(entry)
	}
	entry = append(entry, w.sealed(0)...)
	t.Acting.Last, t.Checks, t.Ops = to, []wire.Check{{Kind: wire.CheckExists, Name: record(to, 'f', 0)}}, []wire.Op{
		{Kind: wire.OpAdd, Name: record(from, 'f', 0), Amount: -amount, Min: new(int64)},
		{Kind: wire.OpAdd, Name: record(to, 'f', 0), Amount: amount},
		{Kind: wire.OpInsert, Name: record(from, 'h', 0), Value: entry},
		{Kind: wire.OpInsert, Name: record(to, 'h', 0), Value: entry},
	}
}

func (w *workload) moderniseGrant(grant *wire.Grant, t *wire.Txn) {
	switch {
	case t.Acting.ByMember():
		grant.Device = &wire.Device{Member: t.Acting.Member}
		t.Acting.Pass.Append(grant.Device.Key[:0])
	case t.Ops[0].Kind == wire.OpPin && w.onceIn(2):
		grant.Device = &wire.Device{ReadOnly: true, Snapshots: true}
	}
	if w.onceIn(20) {
		grant.Quota = 2 * w.quota
	}
}
