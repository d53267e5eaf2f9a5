package v7

import (
	"cmp"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Overdue keys that no transaction meets are deleted by chores. A chore's op names a run of spaceExpiry, by its first
// key and its length, so a block of a hundred bytes deletes thousands of keys. That space is in order of position, as
// all state must be for splits, and so finding the runs is left to one voter, outside the blocks.

const (
	// RunSteps is the most keys that one chore looks at. That many small ones are half of a block's work.
	RunSteps = 2048
)

func isExpiryKey(arc ring.Arc, key []byte) bool {
	return len(key) == prefixBytes+3*idBytes && key[0] == 'd' && space(key[1]) == spaceExpiry && arc.Contains(positionOf(key))
}

// dueCell loads the key of a record in spaceExpiry, and reports whether this block can see to it.
func (b *block) dueCell(state kv.Reader, key []byte) (cell, bool) {
	c := cell{name: nameOf(key), at: positionOf(key), key: spaceHead.twin(key)}
	c.load(state)
	return c, expiryOfHead(&c.head).due(b.Clocks) && len(c.head.Locks) == 0 && !b.pinHolds(idOf(key, 0))
}

// lapseRuns sees to the due keys in the runs that a chore names.
func (b *block) lapseRuns(chore *wire.Txn) {
	left, start := RunSteps, b.layer.work
	for i := 0; i < len(chore.Ops) && left > 0 && !b.cutShort(start); i++ {
		op := &chore.Ops[i]
		if !isExpiryKey(b.Arc, op.Label) {
			continue
		}
		b.dated = true
		var due [][]byte
		scanSome(&b.layer, spaceExpiry.from(b.Arc, op.Label), int(min(op.Limit, uint32(left))), func(key, value []byte) bool {
			if left--; isExpiryKey(b.Arc, key) && decodeExpiry(value).due(b.Clocks) {
				due = append(due, key)
			}
			return true
		})
		for j := 0; j < len(due) && !b.cutShort(start); j++ {
			if c, ok := b.dueCell(&b.layer, due[j]); ok {
				b.lapse(&c)
			}
		}
	}
}

// sooner takes 0 for never.
func sooner(a, b wire.Time) wire.Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }
