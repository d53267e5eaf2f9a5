package v5

import (
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc whose leap has settled stands at that time, which then says nothing of what its voters' clocks
// read. So a block that needs those begins with its coordinator's reading, which each voter checks
// against its own. No vote rests on it: it tells senders how late it is, and times the erasure of values.

// clock is about what the voters' clocks read, or 0 if the block does not show that.
func (b *block) clock() wire.Time {
	if b.reading == 0 && b.rules5() && !b.timeline.stands {
		return b.Time
	}
	return b.reading
}

// A memo that is dated far ahead of the clocks, or whose arc is, must stay until that time comes. Its copies
// of values need not. A chore notes the clocks in it, and one that comes a request's whole memory later erases them.

// erasureDue is when, by a clock, a chore should next name such a memo. It is not ok for any other.
func erasureDue(expires, noticed, clock wire.Time) (due wire.Time, ok bool) {
	if noticed != 0 && noticed <= clock.Add(maxSkew) {
		due = noticed.Add(probation)
	}
	return due, expires > clock.Add(rentFree)
}

// ageValues takes a committed memo that cannot be dropped yet one step towards having no values.
func (b *block) ageValues(key []byte) {
	clock := b.clock()
	if clock == 0 {
		return
	}
	value := b.layer.Layer.Get(key) // its chore has paid for reading it
	m := decodeMemo(value)
	due, far := erasureDue(max(m.Expires, b.Time.Add(memory)), m.Noticed, clock)
	if !far || clock < due || !holdValues(m.Ops) {
		return
	}
	old := staleOf(key, value, m)
	if m.Noticed = clock; due != 0 {
		for i := range m.Ops {
			if op := &m.Ops[i]; holdValues(m.Ops[i : i+1]) {
				*op = wire.OpResult{Op: op.Op, TooLarge: true} // which every release's client takes for no result
			}
		}
	}
	value = b.encode(m)
	now := staleOf(key, value, m)
	b.set(key, old.stored, value)
	b.chargeOverhead(idOf(key, 0), int64(now.stored-old.stored))
	b.chargeRent(key, now.rent-old.rent)
}
