package txn

import (
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Everything that an app stores counts against its quota, and against a full arc. But even a delete
// must be remembered, so what does not grow its keys may overdraw by a little. Each kind of step
// leaves some of that to those that matter more.
const (
	writeOverdraft   = 4 << 20
	reliefOverdraft  = 6 << 20 // for deletes and reads
	refusalOverdraft = 8 << 20
	// hearsayBytes is the overhead up to which an app is charged for a refusal on another arc's word.
	// That arc may lie, so it must leave the app room to write.
	hearsayBytes = 1 << 20
	// A full arc still grows by one part in reserveShare for those who did not fill it. Its holders
	// said that they were full with more than that left.
	reserveShare = 32
)

var (
	arcFull       = failure{wire.VerdictFull, "the arc's holders have no room: delete something, or add capacity"}
	quotaUsed     = failure{wire.VerdictFull, "the app has used its quota: delete something, or ask the stewards for more"}
	overdraftUsed = failure{wire.VerdictFull, "the app has no room to remember more requests: they are kept for at least 91 minutes"}
)

// QuotaIn is how much an app may store in one arc before any loans, or 0 for no bound.
func QuotaIn(card *wire.Card, arc ring.Arc) uint64 {
	if card.WholeRing && card.QuotaBytes > 0 {
		return max(card.QuotaBytes>>arc.Depth, 1)
	}
	return card.QuotaBytes
}

// checkRoom checks what run did, and what a yes to it would store, against the limits on growth.
// Pending intents may carry a group somewhat past its limit.
func (p *part) checkRoom(results wire.OpResults, atOnce bool) failure {
	if p.traceless() || p.onlyErases(results) || p.strikes() {
		return failure{}
	}
	var growth int64
	for i := range p.cells {
		c := &p.cells[i]
		growth += c.growth()
		if c.growth() > 0 && p.groupAfter(c) > MaxGroupBytes && !p.paysFrom(c) {
			return failure{wire.VerdictTooLarge, "a group or list holds at most 256 MiB: trim it, or spread its keys over several groups"}
		}
	}
	overhead := len(p.memos) * memoBytes
	if !p.reads {
		overhead += len(p.memos)*len(p.others)*8 + results.Msgsize()
	}
	if !atOnce {
		overhead += p.intentBytes()
	}
	if isLoan(p.txn) {
		return p.checkLoan(overhead)
	}
	if changesPasses(p.txn) { // a reader cannot borrow, and the grants bound such lists
		growth = 0
	}
	if growth < 0 || p.reads {
		return p.roomFor(growth, overhead, reliefOverdraft)
	}
	return p.roomFor(growth, overhead, writeOverdraft)
}

// onlyErases reports whether a transaction within the arc does no more than delete keys that exist, and get their versions.
// It needs no room, since those keys bound how many there can be.
func (p *part) onlyErases(results wire.OpResults) bool {
	erased := 0
	for i := range p.cells {
		if c := &p.cells[i]; c.before.Kind != wire.KindAbsent && c.head.Kind == wire.KindAbsent {
			erased++
		}
	}
	other := func(op wire.Op) bool { return op.Kind != wire.OpDelete && op.Kind != wire.OpGet }
	return len(p.others) == 0 && len(p.memos) <= erased && len(p.txn.Ops) <= 2*erased && !slices.ContainsFunc(p.txn.Ops, other) && !HoldValues(results)
}

// roomFor checks that the arc, and the app's quota in it, can take some growth of its keys and of its overhead.
func (p *part) roomFor(growth int64, overhead int, overdraft int64) failure {
	if p.txn.Acting.ByMember() && !p.withinBudget(overhead, overdraft) {
		return budgetUsed
	}
	forGood := p.growsForGood(growth, overdraft)
	quota, overdraft := p.allowance(), p.overdraftFor(overdraft)
	if quota == 0 && !p.Full {
		return failure{}
	}
	u, more := p.usageOf(p.txn.App), growth+int64(overhead)
	left := quota - u.keyBytes() - growth
	draws, uncovered := growth > 0 && p.Full && !p.mayUseReserve(u, more), u.pastLevel(u.used(), more)
	switch {
	case draws && u.keyBytes()+max(u.overhead.Reserved, 0)+growth > u.level:
		return arcFull
	case growth > 0 && quota > 0 && left < u.overhead.Reserved, forGood && quota > 0 && left < -overdraft:
		p.needs = growth
		return quotaUsed
	case more <= 0:
	case quota > 0 && u.overhead.Bytes+int64(overhead) > max(left, 0)+overdraft,
		p.Full && (growth <= 0 || draws) && uncovered > 0 && u.overhead.Overdraft+uncovered > overdraft:
		p.Tally.Debt = max(p.Tally.Debt, maxSweepSteps) // some of what it stores may have lapsed
		if beyond := u.overhead.Bytes + int64(overhead) - overdraft; quota > 0 && beyond > 0 {
			p.needs = growth + beyond
		}
		return overdraftUsed
	}
	return failure{}
}

// roomToBar reports whether the mark of a refusal may be stored.
func (p *part) roomToBar() bool {
	if p.isStranger() {
		return false
	}
	if p.marksAsProbe() {
		return p.roomForProbe()
	}
	if p.entry.Step != wire.StepVote && p.usageOf(p.txn.App).overhead.Bytes > hearsayBytes {
		return false
	}
	return p.roomFor(0, memoBytes, refusalOverdraft).verdict == 0
}

// mayUseReserve keeps one app from filling an arc for the others. One that holds half of it may not
// grow, and any other may take no more of the reserve than it leaves.
func (p *part) mayUseReserve(u *usage, more int64) bool {
	arcBytes := int64(p.Tally.Bytes)
	return 2*(u.keyBytes()+u.overhead.Bytes) < arcBytes &&
		u.overhead.Overdraft+more <= arcBytes/reserveShare-p.upkeep.Spent
}

// alone reports whether a key is a group of its own, which needs no separate count.
func (c *cell) alone() bool {
	return c.name.Key == c.name.Group || c.name.Key == wire.ID{} || isLoanKey(c.key)
}

func decodeCount(value []byte) int64 {
	count, _ := binary.Varint(value) // an absent count is 0
	return count
}

func isCount(value []byte) bool {
	_, length := binary.Varint(value)
	return length == len(value)
}

// groupAfter is the size that a key's group would have once the transaction is applied.
func (p *part) groupAfter(c *cell) int64 {
	if c.alone() {
		return sizeOf(&c.head)
	}
	bytes := decodeCount(p.layer.Get(p.groupSizeKey(c.key)))
	for i := range p.cells {
		if p.cells[i].name.Group == c.name.Group {
			bytes += p.cells[i].growth()
		}
	}
	return bytes
}

// charge counts what run did against the groups and the app.
func (p *part) charge() {
	for i := range p.cells {
		c := &p.cells[i]
		growth := c.growth()
		if growth == 0 {
			continue
		}
		p.chargeKeys(c.key, growth)
		if c.alone() {
			continue
		}
		key := p.groupSizeKey(c.key)
		old := p.layer.Get(key)
		var value []byte
		if bytes := decodeCount(old) + growth; bytes != 0 {
			value = binary.AppendVarint(nil, bytes)
		}
		p.set(key, storedBytes(key, old), value)
	}
}
