package v5

import (
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// replyBytes is the room for what one arc returns to one transaction or query.
	replyBytes = maxTxnBytes + maxOps*sealBytes
	// pageBytes ends a page early, after its first element.
	pageBytes = 2 << 20
)

func pageLimit(op *wire.Op) int {
	if op.Limit == 0 {
		return defaultPage
	}
	return int(min(op.Limit, maxPage))
}

// get reads a key, and takes what it returns out of room.
func (c *cell) get(state kv.Reader, op *wire.Op, room *int) wire.OpResult {
	result := c.summary()
	if *room -= len(c.head.Value); *room < 0 {
		result.TooLarge = true
		return result
	}
	result.Value = c.head.Value
	if c.head.Kind == wire.KindList {
		var bytes int
		result.Items, result.More, bytes = readItems(state, itemsBetween(c.key, max(op.Item, c.head.Trimmed), math.MaxUint64), pageLimit(op), min(pageBytes, *room))
		result.TooLarge, *room = result.More && len(result.Items) == 0, *room-bytes
		if op.Amount == wire.WantEdited {
			result.Item = c.head.Edited
		}
	}
	return result
}

func readItems(state kv.Reader, within kv.Range, limit, room int) (items []wire.Item, more bool, bytes int) {
	state.Scan(within, func(key, value []byte) bool {
		size := len(value) + idBytes
		if more = len(items) == limit || bytes+size > room; !more {
			items, bytes = append(items, decodeItem(key, value)), bytes+size
		}
		return !more
	})
	return items, more, bytes
}
