package txn

import (
	"encoding/binary"
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// What a key and a list item count for against limits, beyond their contents.
const (
	keyOverhead  = 96
	itemOverhead = 72
)

// cell is one transaction's working copy of a key.
type cell struct {
	name wire.Name
	at   ring.Position
	key  []byte
	head wire.Head
	// before is the head as it was read, and stored what it then counted for in the Tally.
	before wire.Head
	stored int
	// want is the lock that the transaction needs.
	want                        wire.Lock
	checksExists, checksVersion bool
	// trims is whether it has a trim, and passesInserts whether it is a get that need not wait for them.
	trims, passesInserts bool
	// arrives is whether the lock that has just been lifted was an insert's.
	arrives bool
	dirty   bool
	// due is whether the key must lapse before the transaction uses it, and so be rid of all its locks.
	due bool
}

func (c *cell) load(state kv.Reader) {
	value := state.Get(c.key)
	if value != nil {
		// Through an interface, as in decode, every get's cell would have to be allocated.
		rest, err := c.head.UnmarshalMsg(value)
		if err != nil || len(rest) > 0 {
			decode(value, new(wire.Head))
		}
	}
	c.before, c.stored = c.head, storedBytes(c.key, value)
}

func (c *cell) revert() { c.head, c.dirty = c.before, false }

// growth is how much more the key counts for against limits than when it was read.
func (c *cell) growth() int64 { return sizeOf(&c.head) - sizeOf(&c.before) }

func sizeOf(head *wire.Head) int64 {
	if head.Kind == wire.KindAbsent {
		return 0
	}
	return KeyFootprint(len(head.Label)+valueBytes(head)) + head.ItemBytes
}

// KeyFootprint is what a key counts for against limits, given the bytes of its sealed name and value.
func KeyFootprint(sealedBytes int) int64 { return int64(keyOverhead + sealedBytes) }

// ItemFootprint is what a sealed item adds to that.
func ItemFootprint(sealedBytes int) int64 { return sizeOfItem(encodeItem(nil)) + int64(sealedBytes) }

func (c *cell) summary() wire.OpResult {
	return wire.OpResult{Kind: c.head.Kind, Version: c.head.Version, Number: c.head.Number, Expires: c.head.Expires}
}

// failure is why an op or check cannot be done. Its zero value is success.
type failure struct {
	verdict wire.Verdict
	detail  string
}

var (
	outOfBounds = failure{wire.VerdictCheckFailed, "the balance would pass its bound or overflow"}
	noSuchItem  = failure{wire.VerdictCheckFailed, "the list has no such item"}
	wrongKind   = map[wire.Kind]failure{
		wire.KindValue:      {wire.VerdictWrongKind, "the key holds a value: put, get or delete it"},
		wire.KindCounter:    {wire.VerdictWrongKind, "the key holds a counter: add to, get or delete it"},
		wire.KindList:       {wire.VerdictWrongKind, "the key holds a list: use a list op, or get or delete it"},
		wire.KindCollection: {wire.VerdictWrongKind, "the key holds a collection: insert into, trim, get or delete it"},
	}
)

func kindFor(op wire.OpKind) wire.Kind {
	switch op {
	case wire.OpPut:
		return wire.KindValue
	case wire.OpAdd, wire.OpLend:
		return wire.KindCounter
	case wire.OpInsert:
		return wire.KindCollection
	}
	return wire.KindList
}

// write does an op other than a get. stamp becomes the key's version, and an appended item's id.
func (c *cell) write(d *draft, op *wire.Op, stamp uint64) failure {
	head := &c.head
	switch kind := kindFor(op.Kind); {
	case op.Kind == wire.OpDelete:
		if head.Kind.HasItems() {
			d.discard(c.key, stamp, head.ItemBytes)
		}
		c.dirty = c.dirty || head.Kind != wire.KindAbsent
		*head = wire.Head{Locks: head.Locks, Waiter: head.Waiter, WaitEnds: head.WaitEnds}
		return failure{}
	case onlyExpiry(op):
		if head.Kind != wire.KindAbsent {
			head.Version, c.dirty = stamp, true
		}
		return failure{}
	case head.Kind == kind:
	case head.Kind == wire.KindCollection && op.Kind == wire.OpTrim:
		if failed := c.refusesTrim(op); failed.verdict != 0 {
			return failed
		}
	case head.Kind != wire.KindAbsent:
		return wrongKind[head.Kind]
	case op.Kind == wire.OpTrim:
		return failure{}
	case op.Kind == wire.OpRemove || op.Kind == wire.OpReplace:
		return noSuchItem
	default:
		head.Kind, head.Label = kind, op.Label
		if kind.HasItems() {
			head.Trimmed = stamp - 1 // hides the items of any list that was deleted here
		}
	}
	head.Version, c.dirty = stamp, true
	switch op.Kind {
	case wire.OpPut:
		head.Value, head.Apart = op.Value, 0
	case wire.OpAdd:
		sum := head.Number + op.Amount
		if (sum < head.Number) != (op.Amount < 0) || op.Min != nil && sum < *op.Min || op.Max != nil && sum > *op.Max {
			return outOfBounds
		}
		head.Number = sum
	case wire.OpLend:
		if op.Min != nil && head.Number < *op.Min {
			return outOfBounds
		}
		if op.Max != nil {
			head.Number = min(head.Number, *op.Max)
		}
		if head.Number += op.Amount; head.Number == 0 {
			head.Kind, head.Version = wire.KindAbsent, 0
		}
	case wire.OpAppend, wire.OpInsert:
		c.setItem(d, itemKey(c.key, stamp), nil, encodeItem(op.Value))
		c.keep(d, op.Newest)
	case wire.OpTrim:
		c.keep(d, op.Newest)
		c.trim(d, min(op.Item, stamp-1))
	default:
		return c.editItem(d, op)
	}
	return failure{}
}

func (c *cell) editItem(d *draft, op *wire.Op) failure {
	key := itemKey(c.key, op.Item)
	old := d.reader().Get(key)
	if old == nil || op.Item <= c.head.Trimmed {
		return noSuchItem
	}
	var item []byte
	if op.Kind == wire.OpReplace {
		item = encodeItem(op.Value)
	}
	c.setItem(d, key, old, item)
	return failure{}
}

func (c *cell) setItem(d *draft, key, old, item []byte) {
	c.countItem(old, -1)
	c.countItem(item, +1)
	d.set(key, old, item)
}

func (c *cell) countItem(item []byte, sign int64) {
	if item != nil {
		c.head.Number += sign
		c.head.ItemBytes += sign * sizeOfItem(item)
	}
}

func sizeOfItem(item []byte) int64 { return int64(itemOverhead + len(item)) }

// trim hides items at once, and leaves deleting them to later blocks.
func (c *cell) trim(d *draft, last uint64) {
	if last <= c.head.Trimmed {
		return
	}
	before := c.head.ItemBytes
	d.reader().Scan(itemsBetween(c.key, c.head.Trimmed, last), func(_, item []byte) bool {
		c.countItem(item, -1)
		return true
	})
	c.head.Trimmed = last
	d.discard(c.key, last, before-c.head.ItemBytes)
}

// keep trims all but so many of the newest items, unless that is 0. It deletes a few at once,
// since each append to a capped list would otherwise cause a sweep.
func (c *cell) keep(d *draft, newest uint64) {
	const few = 4
	if newest == 0 || uint64(c.head.Number) <= newest {
		return
	}
	var gone []kv.Change
	last, before, atOnce := c.head.Trimmed, c.head.ItemBytes, uint64(c.head.Number)-newest <= few
	d.reader().Scan(itemsBetween(c.key, last, math.MaxUint64), func(key, item []byte) bool {
		c.countItem(item, -1)
		if last = decodeItem(key, item).ID; atOnce {
			gone = append(gone, kv.Change{Key: key, Value: item})
		}
		return uint64(c.head.Number) > newest
	})
	for _, item := range gone {
		d.set(item.Key, item.Value, nil)
	}
	if c.head.Trimmed = last; !atOnce {
		d.discard(c.key, last, before-c.head.ItemBytes)
	}
}

// mayTrim reports whether a write can drop a run of items.
func mayTrim(op *wire.Op) bool {
	return op.Kind == wire.OpTrim || op.Kind == wire.OpAppend && op.Newest != 0
}

// encodeItem adds a byte, because the store has no empty values.
func encodeItem(value []byte) []byte {
	return append(append(make([]byte, 0, len(value)+1), 0), value...)
}

func decodeItem(key, item []byte) wire.Item {
	return wire.Item{ID: binary.BigEndian.Uint64(key[len(key)-8:]), Value: item[1:]}
}

// draft holds a transaction's changes to list items, until it is known to succeed.
type draft struct {
	below     kv.Reader
	layer     *kv.Layer
	growths   []growth
	discarded bool
	// dead is what the discarded items counted for.
	dead int64
}

type growth struct{ key, old, value []byte }

func (d *draft) reader() kv.Reader {
	if d.layer != nil {
		return d.layer
	}
	return d.below
}

func (d *draft) set(key, old, value []byte) {
	if d.layer == nil {
		d.layer = kv.NewLayer(d.below)
	}
	d.layer.Set(key, value)
	d.growths = append(d.growths, growth{key, old, value})
}

// discard queues a list's items for deletion, up to and including the id last.
func (d *draft) discard(head []byte, last uint64, bytes int64) {
	key := garbageKey(head)
	d.set(key, d.reader().Get(key), binary.BigEndian.AppendUint64(nil, last))
	d.discarded, d.dead = true, d.dead+bytes
}

// escrowLimit keeps sums of MaxOps amounts far from overflow. Larger adds take a write lock.
const escrowLimit = 1 << 52

func modest(n *int64) bool { return n == nil || -escrowLimit < *n && *n < escrowLimit }

// need widens the lock that the transaction wants to cover one more use of the key.
func (c *cell) need(mode wire.Mode) {
	switch have := c.want.Mode; {
	case have == 0 || have == wire.ModeExists:
		c.want.Mode = mode
	case mode != have && mode != wire.ModeExists:
		c.want.Mode = wire.ModeWrite
	}
}

func (c *cell) needFor(op *wire.Op) {
	switch {
	case op.Kind == wire.OpGet:
		c.need(wire.ModeRead)
	case op.Kind == wire.OpAppend:
		c.need(wire.ModeAppend)
	case op.Kind == wire.OpInsert, op.Kind == wire.OpTrim: // see meetKinds
		c.trims = c.trims || op.Kind == wire.OpTrim
		c.need(wire.ModeInsert)
	case asksRoom(op):
		c.need(wire.ModeExists)
	case op.Kind == wire.OpLend && !writesOff(op), op.Kind == wire.OpAdd && modest(&op.Amount) && modest(op.Min) && modest(op.Max):
		c.reserve(op)
		c.need(wire.ModeAdd)
	default:
		c.need(wire.ModeWrite)
	}
}

// reserve narrows the starting balances for which all the adds so far succeed.
func (c *cell) reserve(op *wire.Op) {
	want := &c.want
	if want.Mode != wire.ModeAdd {
		want.Low, want.High = math.MinInt64, math.MaxInt64
	}
	want.Delta += op.Amount
	want.Low = max(want.Low, math.MinInt64-min(want.Delta, 0))
	want.High = min(want.High, math.MaxInt64-max(want.Delta, 0))
	if op.Min != nil {
		want.Low = max(want.Low, *op.Min-want.Delta)
	}
	if op.Max != nil {
		want.High = min(want.High, *op.Max-want.Delta)
	}
}
