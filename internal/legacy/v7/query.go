package v7

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// replyBytes is the room for what one arc returns to one transaction or query.
	replyBytes = MaxTxnBytes + MaxOps*SealBytes
	// pageBytes ends a page early, after its first element.
	pageBytes = 2 << 20
)

// changing reports whether an intent may already have changed a key.
func changing(head *wire.Head) bool {
	return slices.ContainsFunc(head.Locks, func(l wire.Lock) bool { return conflicts(wire.ModeRead, l.Mode) })
}

func pageLimit(op *wire.Op) int {
	return int(min(cmp.Or(op.Newest, uint64(op.Limit), DefaultPage), MaxPage))
}

// get reads a key, and takes what it returns out of room.
func (c *cell) get(state kv.Reader, op *wire.Op, room *int) wire.OpResult {
	result := c.summary()
	result.Pending = c.pendingFor(op)
	if op.Amount == wire.WantVersion {
		return result
	}
	if *room -= len(c.head.Value); *room < 0 {
		result.TooLarge = true
		return result
	}
	result.Value = c.head.Value
	if c.head.Kind.HasItems() {
		var bytes int
		result.Items, result.More, bytes = readItems(state, c.itemsFor(op), pageLimit(op), min(pageBytes, *room))
		result.TooLarge, *room = result.More && len(result.Items) == 0, *room-bytes
		if op.Amount == wire.WantEdited {
			result.Item = c.markFor(op)
		}
	}
	return result
}

// markFor takes a cap for an edit only if it has passed the reader's cursor. Otherwise no busy capped list could be read whole.
func (c *cell) markFor(op *wire.Op) uint64 {
	if op.Newest == 0 && op.Item != 0 && op.Item < c.head.Trimmed && c.head.Edited != 0 {
		return c.head.Version
	}
	return c.head.Edited
}

// itemsFor is where a get's page comes from.
func (c *cell) itemsFor(op *wire.Op) kv.Range {
	if op.Newest == 0 {
		return itemsBetween(c.key, max(op.Item, c.head.Trimmed), math.MaxUint64)
	}
	tail := itemsBetween(c.key, c.head.Trimmed, cmp.Or(op.Item, math.MaxUint64)-1)
	tail.Backward = true
	return tail
}

// readItems gives the oldest first, whichever end it reads from.
func readItems(state kv.Reader, within kv.Range, limit, room int) (items []wire.Item, more bool, bytes int) {
	state.Scan(within, func(key, value []byte) bool {
		size := len(value) + idBytes
		if more = len(items) == limit || bytes+size > room; !more {
			items, bytes = append(items, decodeItem(key, value)), bytes+size
		}
		return !more
	})
	if within.Backward {
		slices.Reverse(items)
	}
	return items, more, bytes
}
