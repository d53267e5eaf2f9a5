package v7

import "github.com/lanternfield/ringcohort/internal/wire"

// A memo lasts until an hour after its request's date, which the sender picks. Cutting that short
// would let an attempt from a fast clock apply twice. So a memo that is kept for long pays rent
// instead: it counts against its app's quota, as a key does.

// rentFree is longer than any request needs whose date is within half an hour of the ring's.
const rentFree = 2 * Memory

// rentOf depends on the memo alone, so that dropping one gives back what saving it took. Deadline
// and Floor are never more than MaxLife past a block that saved it.
// It includes the record that a lasting id will leave, so that an idle app's usage never grows.
func rentOf(m *wire.Memo, stored int) (bytes int64) {
	if m.Lasting != 0 {
		bytes = usedIDBytes
	}
	if m.Expires > max(m.Deadline, m.Floor).Add(rentFree) {
		bytes += int64(stored)
	}
	return bytes
}

func (b *block) chargeRent(memoKey []byte, growth int64) {
	if growth != 0 {
		b.chargeKeys(memoKey, growth)
	}
}

// cannotPayRent refuses an attempt that could make or prolong a long memo, if there is no room left.
func (p *part) cannotPayRent() bool {
	if p.expiry() <= p.Time.Add(rentFree) {
		return false
	}
	failed := p.roomFor(1, 0, writeOverdraft)
	if p.txn.Acting.ByMember() { // no budget counts a request for that long
		failed = farAhead
	}
	if failed.verdict != 0 {
		p.refuse(failed)
	}
	return failed.verdict != 0
}
