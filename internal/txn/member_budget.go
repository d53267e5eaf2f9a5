package txn

import (
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each grant has a count of what its member has spent. That is kept apart from the grant, so that a busy member cannot
// starve its own removal. Whatever bears a member's byline counts for as long as it is stored, whoever removes it.
// Remembered requests count for one or two windows of probation, since nothing says whose a swept memo was.

const (
	// A member overdraws its budget by one part in budgetShare of what an app may overdraw its quota by.
	budgetShare = 64
	// Members together get one part in membersShare of their app's overdraft, which leaves the owner room to remove one.
	membersShare = 4
	// noGrantWindow is the stored Window of a member that has no grant.
	noGrantWindow = -1
	// passBytes is how much of its app's lane one pass may fill.
	passBytes = 256 << 10
)

var budgetUsed = failure{wire.VerdictFull, "the member has used its budget in the group: delete something, or ask the app's owner for more. Requests count for up to 3 hours"}

// spending is a working copy of a wire.Spent.
type spending struct {
	wire.Spent
	usageRecord
	// granted is whether the member has a grant here. Without one only Stored is counted.
	granted bool
}

// spendingOf takes any stored key of the group. It reads past the meter, as usageOf does.
func (b *block) spendingOf(near []byte, member wire.ShortID) *spending {
	key := spendingKey(near, member)
	if s := b.spendingByKey[string(key)]; s != nil {
		return s
	}
	value := b.layer.Layer.Get(key)
	s := &spending{usageRecord: usageRecord{key: key, stored: storedBytes(key, value)}}
	if s.granted = value != nil && !isCount(value); s.granted { // rules 6 could leave a group's size here
		decode(value, &s.Spent)
	}
	s.granted = s.granted && s.Window != noGrantWindow
	switch window := int64(b.Time) / probation.Milliseconds(); window - s.Window {
	case 0, -1:
	case 1:
		s.Window, s.Requests = window, [2]int64{0, s.Requests[0]}
	default:
		s.Window, s.Requests = window, [2]int64{}
	}
	if b.spendingByKey == nil {
		b.spendingByKey = map[string]*spending{}
	}
	b.spendingByKey[string(key)] = s
	return s
}

// spend gives the count to change.
func (b *block) spend(near []byte, member wire.ShortID) *spending {
	s := b.spendingOf(near, member)
	if !s.dirty {
		s.dirty, b.spendings = true, append(b.spendings, s)
	}
	return s
}

func (b *block) saveSpendings() {
	for _, s := range b.spendings {
		if s.Stored, s.Borrowing = max(s.Stored, 0), max(s.Borrowing, 0); s.granted {
			b.set(s.key, s.stored, b.encode(&s.Spent))
		} else if s.Stored > 0 {
			b.set(s.key, s.stored, b.encode(&wire.Spent{Stored: s.Stored, Window: noGrantWindow}))
		} else if s.stored > 0 {
			b.set(s.key, s.stored, nil)
		}
	}
}

// bill is what one stored thing counts for, and against whom. Nobody pays for the owner's.
type bill struct {
	author wire.ShortID
	bytes  int64
}

func billOfItem(key, item []byte) bill {
	if item == nil || space(key[1]) != spaceItem {
		return bill{}
	}
	return bill{BylineOf(item[1:]).Author, sizeOfItem(item)}
}

func billOfHead(head *wire.Head) bill {
	blob := head.Label
	if head.Kind == wire.KindValue {
		blob = head.Value
	}
	return bill{BylineOf(blob).Author, sizeOf(head) - head.ItemBytes}
}

func (b bill) to(member wire.ShortID) int64 {
	if b.author != member {
		return 0
	}
	return b.bytes
}

func (b *block) chargeAuthor(key []byte, owed bill, sign int64) {
	if owed.author != 0 {
		b.spend(key, owed.author).Stored += sign * owed.bytes
	}
}

// chargeItem follows the storing of a list's item, or its deletion.
func (b *block) chargeItem(key, item []byte, sign int64) {
	b.chargeAuthor(key, billOfItem(key, item), sign)
}

// ownGrowth is what run has added to the sender's count in a group. A key that it takes over from another need not grow.
func (p *part) ownGrowth(group wire.ID) (growth int64) {
	member := p.txn.Acting.Member
	for i := range p.cells {
		if c := &p.cells[i]; c.name.Group == group {
			growth += billOfHead(&c.head).to(member) - billOfHead(&c.before).to(member)
		}
	}
	for _, g := range p.draft.growths {
		if idOf(g.key, 1) == group {
			growth += billOfItem(g.key, g.value).to(member) - billOfItem(g.key, g.old).to(member)
		}
	}
	return growth
}

// chargeMembers follows each change of a head.
func (b *block) chargeMembers(c *cell) {
	b.chargeAuthor(c.key, billOfHead(&c.before), -1)
	b.chargeAuthor(c.key, billOfHead(&c.head), +1)
	if kind, member := RecordOf(c.name); kind == RecordGrant && c.head.Kind != c.before.Kind && !isLoanKey(c.key) {
		s := b.spend(c.key, member)
		s.granted, s.Spent = c.head.Kind != wire.KindAbsent, wire.Spent{Stored: s.Stored, Window: s.Window}
	}
}

// chargeSender counts an intent, or something that is remembered, against each of the member's groups that the attempt has here.
func (p *part) chargeSender(intent, remembered int64) {
	for i := 0; p.txn.Acting.ByMember() && i < len(p.memos); i++ {
		s := p.spend(p.memos[i].key, p.txn.Acting.Member)
		s.Stored, s.Requests[0] = s.Stored+intent, s.Requests[0]+max(remembered, 0)
	}
}

// withinBudget is roomFor, for a member's budgets.
func (p *part) withinBudget(overhead int, overdraft int64) bool {
	if overdraft == refusalOverdraft && p.heard.accepted { // see isStranger
		return true
	}
	for _, grant := range p.standings() {
		var growth int64
		for i := range p.cells {
			if c := &p.cells[i]; c.name.Group == grant.group && !isLoanKey(c.key) {
				growth += c.growth()
			}
		}
		if own := p.ownGrowth(grant.group); own > 0 {
			growth = max(growth, own)
		}
		s, more := p.spendingOf(grantKey(p.txn.App, grant.group, 0), p.txn.Acting.Member), growth+int64(overhead)
		room := grant.Budget - s.Stored
		if growth <= 0 && (room >= -overdraft/budgetShare || !p.growsForGood(growth, overdraft)) {
			room = max(room, 0) + overdraft/budgetShare
		}
		if grant.Right != 0 && more > 0 && s.Requests[0]+s.Requests[1]+more > room {
			return false
		}
	}
	return true
}

// crowdedBy reports whether an entry's pass has its part of the lane already, so that one member's flood refuses only that member.
func (l *lane) crowdedBy(entry *wire.Entry) bool {
	pass := entry.Signed.Grant.Pass()
	if l == nil || pass == (wire.Key{}) {
		return false
	}
	queued := 0
	for _, w := range l.waiters {
		if w.entry.Signed.Grant.Pass() == pass {
			queued += w.cost
		}
	}
	return queued > passBytes
}

// overdraftFor is the sender's part of one of the app's overdrafts.
func (p *part) overdraftFor(whole int64) int64 {
	if p.txn.Acting.ByMember() {
		return whole / membersShare
	}
	return whole
}

// paysFrom reports whether a key is of the sender's own account. Others may have filled that, and must not freeze its money.
func (p *part) paysFrom(c *cell) bool {
	return p.txn.Acting.ByMember() && p.standingAt(c).Right == RightAccount
}
