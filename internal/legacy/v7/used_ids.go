package v7

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// An id that an app invented has no date, and no clock of a resender can say how old it is. So when the outcome of such
// a request is forgotten, a small record stays for good, which refuses the id. It counts as a key does, against the
// app's quota and its member's budget. It lies apart from the memos, so that no sweep has to pass over it.

// usedIDBytes is what such a record counts for.
const usedIDBytes = int64(prefixBytes + 2*idBytes + 2)

// The values of a memo's Lasting, which say who pays.
const (
	lastsForApp = iota + 1
	lastsForMember
)

var idUsed = failure{wire.VerdictTooOld, "the request id was used over an hour ago"}

// born is when the request was made. Rules 6 take wire.LastingID for a part of the date.
func (p *part) born() wire.Time {
	if p.rules6() {
		return p.txn.Born
	}
	return p.txn.Birth()
}

// lasting is the Lasting of the request's memos.
func (p *part) lasting() uint8 {
	switch {
	case p.born() == p.txn.Born || !Writes(p.txn):
		return 0
	case p.txn.Acting.ByMember():
		return lastsForMember
	}
	return lastsForApp
}

// growsForGood reports whether the id's records would take more than the request frees. A bare refusal leaves none.
func (p *part) growsForGood(growth, overdraft int64) bool {
	return overdraft != refusalOverdraft && p.lasting() != 0 && growth+int64(len(p.memos))*usedIDBytes > 0
}

// refuseUsedID looks only if the sender asks, so that an id with a date costs no read.
func (p *part) refuseUsedID() bool {
	used := p.lasting() != 0 && slices.ContainsFunc(p.memos, func(m memo) bool { return p.layer.Get(usedIDKey(m.key)) != nil })
	if used {
		p.refuse(idUsed)
	}
	return used
}

// keepID follows the dropping of a memo.
func (b *block) keepID(m staleMemo) {
	if m.lasting == 0 {
		return
	}
	key, id := usedIDKey(m.key), idOf(m.key, 1)
	b.set(key, 0, []byte{0})
	b.chargeKeys(key, usedIDBytes)
	if m.lasting == lastsForMember {
		b.chargeAuthor(key, bill{wire.ShortIDOf(id[:]), usedIDBytes}, +1)
	}
}
