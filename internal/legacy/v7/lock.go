package v7

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxLocks = 256
	// waitHolds is how long a waiting request keeps younger intents off a key. It asks again sooner.
	waitHolds = time.Second
)

// conflicts reports whether two transactions' uses of one key exclude each other.
//
// Two pending appends conflict: their order in the list would be fixed before their order as
// transactions. Appends avoid queueing by going last, and so holding no lock.
func conflicts(a, b wire.Mode) bool {
	switch {
	case a == wire.ModeWrite || b == wire.ModeWrite:
		return true
	case a == wire.ModeExists || b == wire.ModeExists:
		return false
	}
	return a != b || a == wire.ModeAppend
}

// age is the Born that a request's locks carry. A batch's requests are born together, and their
// attempts' hashes would order them anew each time, so that none was sure to become the oldest.
func (p *part) age(born wire.Time) wire.Time {
	const idBits = 16
	return min(born, math.MaxInt64>>idBits)<<idBits | wire.Time(binary.BigEndian.Uint16(p.txn.ID[idBytes-2:]))
}

// older orders attempts by age, with no ties.
func older(a, b *wire.Lock) bool {
	return a.Born < b.Born || a.Born == b.Born && string(a.Body[:]) < string(b.Body[:])
}

// obstacle is what stands in an attempt's way. Later values outrank earlier ones.
type obstacle uint8

const (
	unhindered obstacle = iota
	// youngerLock can be waited for without risk of deadlock.
	youngerLock
	olderLock
)

func obstacleOf(held, want *wire.Lock) obstacle {
	if older(held, want) {
		return olderLock
	}
	return youngerLock
}

// hindrance is what keeps the transaction from using the key now.
func (c *cell) hindrance() obstacle {
	worst := unhindered
	c.eachInTheWay(func(held *wire.Lock) { worst = max(worst, obstacleOf(held, &c.want)) })
	return worst
}

func (c *cell) eachInTheWay(visit func(held *wire.Lock)) {
	// A pending add or append may be what creates the key.
	unborn := c.checksExists && c.head.Kind == wire.KindAbsent
	undecided := c.inEscrow() && !c.escrowFits() && !c.escrowFails()
	for i := range c.head.Locks {
		held := &c.head.Locks[i]
		if c.passesInserts && isInsert(*held) {
			continue
		}
		if c.due || conflicts(c.want.Mode, held.Mode) || unborn && conflicts(wire.ModeRead, held.Mode) || undecided && held.Mode == wire.ModeAdd {
			visit(held)
		}
	}
}

// refusesIntent reports whether the key is too busy for one more lock.
func (c *cell) refusesIntent(now wire.Time) bool {
	return len(c.head.Locks) >= maxLocks || c.awaited(now) && c.head.Waiter < c.want.Born
}

// heldByReaders reports whether a lock on the key only reads it.
func (c *cell) heldByReaders() bool {
	return slices.ContainsFunc(c.head.Locks, func(l wire.Lock) bool { return !conflicts(wire.ModeRead, l.Mode) })
}

// prolongsReads reports whether the transaction would share a lock with other readers while a request
// waits. Senders pick their own ages, so no age gives that right, or the key need never be free.
func (c *cell) prolongsReads(now wire.Time) bool {
	return !conflicts(c.want.Mode, wire.ModeRead) && c.awaited(now) && c.heldByReaders()
}

// awaited reports whether a request waits for the key. A wait from before time went back is over.
func (c *cell) awaited(now wire.Time) bool {
	return now < c.head.WaitEnds && c.head.WaitEnds <= now.Add(waitHolds)
}

// inEscrow reports whether the transaction only adds to a balance that pending adds leave unknown.
func (c *cell) inEscrow() bool {
	return c.want.Mode == wire.ModeAdd && slices.ContainsFunc(c.head.Locks, func(l wire.Lock) bool { return l.Mode == wire.ModeAdd })
}

// outcomes is the lowest and highest balance that the pending adds can lead to.
func (c *cell) outcomes() (low, high int64) {
	low, high = c.head.Number, c.head.Number
	for i := range c.head.Locks {
		delta := c.head.Locks[i].Delta
		low, high = low+min(delta, 0), high+max(delta, 0)
	}
	return low, high
}

// escrowFits reports whether the new adds and the pending ones all keep their bounds, whichever
// of them commit and in whatever order.
func (c *cell) escrowFits() bool {
	low, high := c.outcomes()
	if low < c.want.Low || high > c.want.High {
		return false
	}
	low, high = low+min(c.want.Delta, 0), high+max(c.want.Delta, 0)
	return !slices.ContainsFunc(c.head.Locks, func(held wire.Lock) bool {
		return held.Mode == wire.ModeAdd && (low-min(held.Delta, 0) < held.Low || high-max(held.Delta, 0) > held.High)
	})
}

// escrowFails reports whether the new adds fail however the pending ones end.
func (c *cell) escrowFails() bool {
	low, high := c.outcomes()
	return high < c.want.Low || low > c.want.High
}

func (c *cell) lock(stamp uint64) {
	lock := c.want
	if lock.Mode != wire.ModeAdd {
		lock.Delta, lock.Low, lock.High = 0, 0, 0
	}
	if isInsert(lock) {
		lock.High = int64(stamp)
	}
	c.head.Locks, c.dirty = append(c.head.Locks, lock), true
}

func (c *cell) unlock() {
	c.arrives = slices.ContainsFunc(c.head.Locks, func(l wire.Lock) bool { return isInsert(l) && l.Body == c.want.Body })
	c.head.Locks = slices.DeleteFunc(c.head.Locks, func(l wire.Lock) bool { return l.Body == c.want.Body })
	c.dirty = true
}

// queue keeps younger intents off the key, so that the pending ones drain.
func (c *cell) queue(now wire.Time) {
	if !c.awaited(now) || c.want.Born <= c.head.Waiter {
		c.head.Waiter, c.head.WaitEnds, c.dirty = c.want.Born, now.Add(waitHolds), true
	}
}

func (c *cell) dequeue() {
	if c.head.WaitEnds != 0 && c.head.Waiter == c.want.Born {
		c.endWait()
	}
}

func (c *cell) endWait() { c.head.Waiter, c.head.WaitEnds, c.dirty = 0, 0, true }
