package txn

import "github.com/lanternfield/ringcohort/internal/wire"

// Change names a key that a block has written, deleted or expired. Nothing that is signed or stored depends on it.
type Change struct {
	App  wire.ID
	Name wire.Name
}

// noteChange passes over a key that has only been locked or unlocked, and every record but an account's funds.
func (b *block) noteChange(c *cell) {
	if c.head.Version != c.before.Version && !isLoanKey(c.key) && (!IsRecord(c.name) || isRecordOf(RecordFunds, c.name)) {
		if b.changes == nil {
			b.changes = make([]Change, 0, cap(b.results)-len(b.results))
		}
		b.changes = append(b.changes, Change{idOf(c.key, 0), c.name})
	}
}
