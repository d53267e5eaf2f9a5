package v7

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A key expires when a block deletes it, and not before. So expiry has its place in the arc's order, marks, pins and
// exports see it as any delete, and no clock can bring the key back. Whatever meets an overdue key has it deleted first.
//
// A block's time is too loose for this, since voters take one that is minutes off. A block that counts a ttl or
// meets an expiry has wire.Clocks too: a ttl counts from the fast one, and runs out by the slow one. Each voter bounds
// them tightly only on the side that would shorten a life, so a coordinator can suit clocks that disagree, by making keys late.
// The write's and the delete's super-majorities share an honest voter, on whose own clock the ttl has then passed, but for
// MaxEarly. models/expiry.pml has the argument.

const (
	// MaxEarly is the most that lying voters can take off a key's life.
	MaxEarly = 5 * ClockGrain
	// ClockGrain is how well a coordinator knows its voters' clocks.
	ClockGrain = time.Second
)

// ErrClocks means that a block's Clocks do not suit a voter's own, or are missing.
var ErrClocks = errors.New("it would have keys expire too early or too late, by this peer's clock")

// expiry is when a key expires, or 0, and the ttl that led to that, or 0 if it was given a date.
type expiry struct{ at, ttl wire.Time }

func expiryOfHead(head *wire.Head) expiry { return expiry{head.Expires, head.TTL} }

func (e expiry) overdue(clocks wire.Clocks) bool { return e.at != 0 && e.at <= clocks.Slow }

// misdated reports whether the ttl was counted by clocks that have since been put back.
func (e expiry) misdated(clocks wire.Clocks) bool {
	return e.ttl != 0 && clocks.Fast != 0 && fromLeap(e.at-e.ttl, clocks)
}

// fromLeap reports whether a past block's reading is too far ahead for any difference between voters to explain.
func fromLeap(reading wire.Time, clocks wire.Clocks) bool {
	return reading > clocks.Fast.Add(2*MaxSkew)
}

// due reports whether a block must see to the key before it is used.
func (e expiry) due(clocks wire.Clocks) bool { return e.overdue(clocks) || e.misdated(clocks) }

// encode gives the key's record in spaceExpiry, or nil if it has none.
func (e expiry) encode() []byte {
	if e.at == 0 {
		return nil
	}
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(e.at)), uint64(e.ttl))
}

func decodeExpiry(value []byte) expiry {
	at, n := binary.Uvarint(value)
	ttl, _ := binary.Uvarint(value[max(n, 0):]) // the record only says which heads to look at
	return expiry{wire.Time(at), wire.Time(ttl)}
}

// indexExpiry follows each change of a head.
func (b *block) indexExpiry(c *cell) {
	if was, is := expiryOfHead(&c.before), expiryOfHead(&c.head); was != is {
		key := expiryKey(c.key)
		b.set(key, storedBytes(key, was.encode()), is.encode())
		b.setDue(c.key, was.at, nil)
		b.setDue(c.key, is.at, indexed)
	}
}

func onlyExpiry(op *wire.Op) bool { return op.Kind == wire.OpExpire || op.Kind == wire.OpPersist }

func givesExpiry(op *wire.Op) bool { return op.TTL > 0 || op.Until != 0 }

// setExpiry does an op's part in the expiry of a key that it has written.
func (c *cell) setExpiry(op *wire.Op, created bool, expires wire.Time) {
	if c.head.Kind != wire.KindAbsent && op.TTL != wire.KeepTTL && (created || op.Kind == wire.OpPut || onlyExpiry(op)) {
		c.head.Expires, c.head.TTL = expires, op.TTL
	}
}

// takesForAbsent reports whether an op with wire.EmptyIsAbsent has met an empty list.
func (p *part) takesForAbsent(c *cell, op *wire.Op) bool {
	return op.Limit == wire.EmptyIsAbsent && (op.Kind == wire.OpAppend || op.Kind == wire.OpExpire) &&
		c.head.Kind == wire.KindList && c.head.Number == 0 && !p.rules6()
}

// longAgo is an expiry that is overdue by any voter's clock.
const longAgo = 1

// expiryBy is the expiry that an op gives in this block. A date that the arc has passed stays
// passed, or an import could bring a key back under a coordinator that makes keys late.
func (b *block) expiryBy(op *wire.Op) wire.Time {
	switch {
	case op.TTL > 0:
		return b.Clocks.Fast + op.TTL
	case op.Until != 0 && op.Until <= b.lapsedUpTo() && !b.comesAgain(op):
		return longAgo
	}
	return op.Until
}

// comesAgain reports whether a date that the arc has passed is a new one, given since the clocks went back.
// Otherwise no fast reading is more than MaxEarly behind an earlier slow one.
func (b *block) comesAgain(op *wire.Op) bool {
	return b.timeline.Lapsed > b.Clocks.Fast.Add(MaxEarly) && op.Awaits != wire.RestoredDate && !b.rules6()
}

// lapsedUpTo forgets a date that only a leap of the clocks had reached.
func (b *block) lapsedUpTo() wire.Time {
	if fromLeap(b.timeline.Lapsed, b.Clocks) {
		return 0
	}
	return b.timeline.Lapsed
}

// votedExpiry is the expiry that an op gave in the attempt's yes.
func (p *part) votedExpiry(j int) wire.Time {
	for i := 0; givesExpiry(&p.txn.Ops[j]) && i < len(p.memos); i++ {
		results := p.memos[i].Ops
		if n, found := slices.BinarySearchFunc(results, j, func(r wire.OpResult, j int) int { return int(r.Op) - j }); found {
			return results[n].Expires
		}
	}
	return 0
}

// meetExpiries prepares a vote's loaded cells, and changes nothing that is stored.
func (p *part) meetExpiries() {
	for i := range p.cells {
		if c := &p.cells[i]; c.head.Expires != 0 {
			p.dated = true
			// A read that takes no lock need not wait for other readers to let the key go.
			c.due = expiryOfHead(&c.head).due(p.Clocks) && !p.pinHolds(p.txn.App) && (len(c.head.Locks) == 0 || !p.traceless())
		}
	}
	for j, i := range p.opCells {
		if i < 0 || !givesExpiry(&p.txn.Ops[j]) {
			continue
		}
		p.dated = true
		if c := &p.cells[i]; c.due || c.head.Kind == wire.KindAbsent {
			c.want.Mode = wire.ModeWrite // adds commute only if it is all one which of them creates the key
		}
	}
}

// lapse deletes an overdue key that has no lock, or counts a misdated one's ttl afresh. It leaves the cell as if just loaded.
func (b *block) lapse(c *cell) {
	deletion := wire.Txn{App: idOf(c.key, 0), Ops: []wire.Op{{Kind: wire.OpDelete, Name: c.name}}}
	p := part{block: b, txn: &deletion, cells: []cell{*c}, opCells: []int{0}, draft: draft{below: &b.layer}}
	if own := &p.cells[0]; expiryOfHead(&c.head).overdue(b.Clocks) {
		b.timeline.Lapsed = max(b.lapsedUpTo(), c.head.Expires)
		own.write(&p.draft, &deletion.Ops[0], b.nextStamp()-1)
		p.apply()
	} else {
		own.head.Expires, own.dirty = b.Clocks.Fast+own.head.TTL, true
		if !b.rules6() {
			own.head.Version = b.nextStamp() - 1 // nothing in this block has written the key, so that is new to it
		}
		p.saveCells()
	}
	p.passPins()
	c.head, c.due = wire.Head{}, false
	c.load(b.layer.Layer)
}
