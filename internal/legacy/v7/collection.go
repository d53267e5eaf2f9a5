package v7

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A collection is stored as a list is, but its inserts share their lock. That is safe because an entry gets its id
// when it arrives, in the block that applies it, and not with its vote. So whatever commits late lies after all that
// anyone has read: a cursor cannot pass it, and a trim up to an id that has been given out cannot drop it.
//
// A hot collection always has an insert pending, so a get that stands alone does not wait for a moment with none. It is told
// which is the newest, and asks again to wait for those up to that one. Any insert that was acknowledged before the get
// began is among them. Every other read takes the lock, or waits for it to be free, and so has its place in the one order.
//
// Ids that are reserved by the vote would need every page to end before the oldest pending insert, which one silent arc can keep for hours.

var (
	trimsUnseen = failure{wire.VerdictCheckFailed, "the collection has not given out that id: trim up to an entry that you have read"}
	cannotCap   = failure{wire.VerdictWrongKind, "the key holds a collection, where a cap could drop entries unread: trim it up to an entry's id"}
)

// refusesTrim keeps a trim from dropping entries that its sender could not have seen. One who names the version has seen them all.
func (c *cell) refusesTrim(op *wire.Op) failure {
	switch {
	case op.Newest != 0:
		return cannotCap
	case op.Item > c.before.Version && !c.checksVersion:
		return trimsUnseen
	}
	return failure{}
}

// meetKinds settles the locks that depend on what a vote's loaded cells hold.
func (p *part) meetKinds() {
	for i := range p.cells {
		if c := &p.cells[i]; c.trims && (c.due || c.head.Kind != wire.KindCollection) {
			c.want.Mode = wire.ModeWrite
		}
	}
}

func isInsert(lock wire.Lock) bool { return lock.Mode == wire.ModeInsert }

// sharesWithInserts reports whether a write passes inserts that may have been acknowledged, and so cannot tell the length.
func (c *cell) sharesWithInserts() bool {
	return isInsert(c.want) && slices.ContainsFunc(c.head.Locks, isInsert)
}

// passesInserts reports whether a query's or transaction's ops are one get that need not wait for every insert.
func passesInserts(checks []wire.Check, ops []wire.Op) bool {
	return len(checks) == 0 && len(ops) == 1 && ops[0].Kind == wire.OpGet && ops[0].Awaits != 0
}

// pendingFor is the stamp of the newest pending insert that a get's reader must wait for, or 0.
func (c *cell) pendingFor(op *wire.Op) (newest uint64) {
	for _, lock := range c.head.Locks {
		if voted := uint64(lock.High); isInsert(lock) && (op.Awaits == wire.AwaitsNone || voted <= op.Awaits) {
			newest = max(newest, voted)
		}
	}
	return newest
}
