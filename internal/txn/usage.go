package txn

import (
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// usage is a working copy of what an app stores in the arc.
//
// Its keys have two counts: behind the recount's cursor, and what has been added ahead of it.
// Its overhead is short-lived, so a split just begins that count afresh. What it then remembers beyond the count is forgiven, and only reported.
type usage struct {
	halves   [2]usageRecord
	bytes    [2]int64
	record   usageRecord
	overhead wire.Overhead
	pardon   usageRecord
	forgiven int64
	// level is what it has reserved.
	level int64
}

func (u *usage) forgive(bytes int64) { u.forgiven, u.pardon.dirty = u.forgiven+bytes, true }

// wholeOverhead is exact once the recount is over.
func (u *usage) wholeOverhead() int64 { return max(u.overhead.Bytes+u.forgiven, 0) }

type usageRecord struct {
	key    []byte
	stored int
	dirty  bool
}

func (u *usage) keyBytes() int64 { return u.bytes[0] + u.bytes[1] }

// usageDepth marks the counts that this arc has saved. Those of its parent, and of rules 3 and 4, are of no use.
func (b *block) usageDepth() uint8 { return usageDepthOf(b.Arc) }

func usageDepthOf(arc ring.Arc) uint8 { return 128 + arc.Depth }

// chargeKeys counts the growth of a head, or of a memo's rent, against its app.
func (b *block) chargeKeys(key []byte, growth int64) {
	u := b.usageOf(idOf(key, 0))
	if b.recount.passed(key) {
		u.bytes[0] += growth
	} else {
		u.bytes[1] = max(u.bytes[1]+growth, 0)
	}
	u.halves[0].dirty, u.halves[1].dirty = true, true
	b.upkeep.Spent += b.overdraw(u, growth)
}

func (b *block) chargeOverhead(app wire.ID, growth int64) {
	if growth != 0 {
		u := b.usageOf(app)
		u.overhead.Bytes += growth
		b.overdraw(u, growth)
	}
}

// overdraw follows a growth, and gives the part of it that holders have not counted already.
func (b *block) overdraw(u *usage, growth int64) int64 {
	growth = u.pastLevel(u.used()-growth, growth)
	u.overhead.Overdraft += growth
	u.record.dirty = true
	return growth
}

// whileFull is what to keep of a count that begins when the arc becomes full.
func (b *block) whileFull(count int64) int64 {
	if !b.Full {
		return 0
	}
	return max(count, 0)
}

// usageOf reads past the meter, since Fill may have loaded a usage for a vote that it then held back.
func (b *block) usageOf(app wire.ID) *usage {
	if u := b.usageByApp.get(app); u != nil {
		return u
	}
	load := func(key []byte, into wire.Record) usageRecord {
		value := b.layer.Layer.Get(key)
		decode(value, into)
		return usageRecord{key: key, stored: storedBytes(key, value)}
	}
	u := &usage{level: b.reserved.level(app)}
	for i, half := range b.Arc.Halves() {
		var stored wire.Usage
		u.halves[i] = load(usageKey(half, app), &stored)
		if stored.Depth == b.usageDepth() && (i == 0 || !b.recount.over()) {
			u.bytes[i] = stored.Bytes
		}
	}
	u.record = load(overheadKey(b.Arc, app), &u.overhead)
	if u.overhead.Depth != b.Arc.Depth {
		u.overhead = wire.Overhead{}
	}
	var pardon wire.Usage
	if u.pardon = load(forgivenKey(b.Arc, app), &pardon); pardon.Depth == b.Arc.Depth {
		u.forgiven = pardon.Bytes
	}
	b.usages = append(b.usages, u)
	return b.usageByApp.add(app, u)
}

func (b *block) saveUsages() {
	save := func(r *usageRecord, record wire.Record, empty bool) {
		switch {
		case !r.dirty:
		case empty:
			b.set(r.key, r.stored, nil)
		default:
			b.set(r.key, r.stored, b.encode(record))
		}
	}
	for _, u := range b.usages {
		for i := range u.halves {
			save(&u.halves[i], &wire.Usage{Depth: b.usageDepth(), Bytes: u.bytes[i]}, u.bytes[i] == 0)
		}
		// What was stored before the count began is given back too, and must not leave it negative.
		o := wire.Overhead{Bytes: max(u.overhead.Bytes, 0), Reserved: max(u.overhead.Reserved, 0), Overdraft: b.whileFull(u.overhead.Overdraft)}
		if forgiven := u.wholeOverhead() - o.Bytes; forgiven != u.forgiven {
			u.forgive(forgiven - u.forgiven)
		}
		save(&u.pardon, &wire.Usage{Depth: b.Arc.Depth, Bytes: u.forgiven}, u.forgiven == 0)
		empty := o == wire.Overhead{}
		o.Depth = b.Arc.Depth
		save(&u.record, &o, empty)
	}
}
