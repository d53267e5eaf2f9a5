package txn

import (
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc whose leap has settled stands at that time, which then says nothing of what its voters' clocks
// read. So a block that needs those begins with its coordinator's reading, which each voter checks
// against its own. No vote rests on it: it tells senders how late it is, and times the erasure of values.

// needsClock reports whether an entry asks for the time, or names memos to forget.
func needsClock(entry wire.Entry) bool {
	return slices.ContainsFunc(entry.Signed.Txns, func(t wire.Txn) bool {
		return entry.Step == wire.StepProbe && t.Deadline == 0 || entry.Step == wire.StepForget && len(t.Ops) > 0
	})
}

// clockEntry is the reading that the next block must begin with, if any. It is given sooner than any
// voter that would take the block's time insists on it.
func (p *Pool) clockEntry(at *Context) (wire.Entry, bool) {
	needs := func(l *lane) bool {
		return !l.owner.signed && slices.ContainsFunc(l.waiters, func(w *waiter) bool { return needsClock(w.entry) })
	}
	if p.Clock == 0 || at.Time <= p.Clock.Add(2*MaxSkew) || !slices.ContainsFunc(p.lanes, needs) {
		return wire.Entry{}, false
	}
	return Unsigned(wire.StepClock, wire.Txn{Born: p.Clock}), true
}

// CheckClock judges the reading in an admitted block, or its lack of one, by a voter's own.
func CheckClock(block *wire.Block, now wire.Time) error {
	for i := range block.Entries {
		if entry := &block.Entries[i]; entry.Step == wire.StepClock {
			if clock := entry.Signed.Txns[0].Born; i > 0 || clock < now.Add(-MaxSkew) || clock > now.Add(MaxSkew) {
				return errors.New("its reading of the clock is out of place, or far from this peer's")
			}
		}
	}
	if block.Time > now.Add(3*MaxSkew) && slices.ContainsFunc(block.Entries, needsClock) && block.Entries[0].Step != wire.StepClock {
		return errors.New("its time stands far ahead, and it has no reading of the clock")
	}
	return checkClocks(block.Clocks(), now)
}

// clock is about what the voters' clocks read, or 0 if the block does not show that.
func (b *block) clock() wire.Time {
	if b.reading == 0 && !b.timeline.stands {
		return b.Time
	}
	return b.reading
}

// ClockOf is about what the voters' clocks read when a result was given, in a block of some time.
func ClockOf(result *wire.Result, blockTime wire.Time) wire.Time {
	if result.Ticket.Step == wire.StepProbe && len(result.Ops) == 1 {
		return wire.Time(result.Ops[0].Number)
	}
	return blockTime
}

// A memo that is dated far ahead of the clocks, or whose arc is, must stay until that time comes. Its copies
// of values need not. A chore notes the clocks in it, and one that comes a request's whole memory later erases them.

// ErasureDue is when, by a clock, a chore should next name such a memo. It is not ok for any other.
func ErasureDue(expires, noticed, clock wire.Time) (due wire.Time, ok bool) {
	if noticed != 0 && noticed <= clock.Add(MaxSkew) {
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
	due, far := ErasureDue(max(m.Expires, b.Time.Add(Memory)), m.Noticed, clock)
	if !far || clock < due || !HoldValues(m.Ops) {
		return
	}
	old := staleOf(key, value, m)
	if m.Noticed = clock; due != 0 {
		for i := range m.Ops {
			if op := &m.Ops[i]; HoldValues(m.Ops[i : i+1]) {
				*op = wire.OpResult{Op: op.Op, TooLarge: true} // which a client takes for no result
			}
		}
	}
	value = b.encode(m)
	now := staleOf(key, value, m)
	b.set(key, old.stored, value)
	b.chargeMemo(key, now.stored-old.stored, 0)
	b.chargeRent(key, now.rent-old.rent)
}
