package v7

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The owner is seldom online, so members must borrow quota themselves. The borrower's arc votes first, and alone judges:
// it takes a loan only while its free room, pending loans included, is under the member's budget there. The lender goes
// last, so a member locks nothing and stores nothing in an arc of its choosing without that yes.

const (
	// SpareRoom is how much free room a payer may bring to a payee, whose arc has just refused a payment for want of it.
	SpareRoom = 64 << 10
	// LeastLoan is the bytes that are worth a loan's records.
	LeastLoan = 256
)

var needsNoLoan = failure{wire.VerdictDenied, "a member borrows only for a group that it may add to, and whose arc is short of room"}

// Sponsored lets a member have another's loan repaid. The sponsor is its own group that is short of room, and votes first.
func Sponsored(repayment []wire.Op, sponsor wire.ID) []wire.Op {
	return append(repayment, AskRoom(sponsor)...)
}

// SponsorOf is nil for any other transaction.
func SponsorOf(t *wire.Txn) *ring.Position {
	if len(t.Ops) != 3 || !isLoan(t) {
		return nil
	}
	return new(t.Ops[2].Name.Position(t.App))
}

func (p *part) loanBreach() failure {
	for i := 0; Writes(p.txn) && i < len(p.cells); i++ {
		if c := &p.cells[i]; c.want.Delta <= 0 && !p.mayGain(c) {
			return needsNoLoan
		}
	}
	return failure{}
}

// mayGain judges the end of a member's loan that gets room, or a sponsor.
func (p *part) mayGain(c *cell) bool {
	card, parts := p.entry.Signed.Grant.Terms(), -c.want.Delta
	if parts > 0 && SponsorOf(p.txn) != nil {
		lent, _ := (&cell{head: *decodeHead(p.layer.Get(c.key))}).outcomes()
		return !p.isStranger() && parts <= lent
	}
	most := int64(SpareRoom)
	if own := p.standingAt(c); own.Right.reads() && own.Right != RightRead {
		most += own.Budget
	} else if _, payee := AccountOf(c.name.Group); parts == 0 || p.spendingOf(c.key, payee).Wanted < p.Time {
		return false
	}
	free, _ := p.freeRoom()
	worthwhile := parts == 0 || len(p.others) > 0 && BytesOf(card, parts) >= LeastLoan
	return worthwhile && free+BytesOf(card, p.spendingOf(c.key, 0).Borrowing+parts-1) <= most // one part may be more than any budget
}

// noteWantOfRoom follows a refusal for the quota.
func (p *part) noteWantOfRoom() {
	if i := slices.IndexFunc(p.cells, func(c cell) bool { return IsPayee(p.txn, c.name.Group) }); i >= 0 {
		_, payee := AccountOf(p.cells[i].name.Group)
		s := p.spend(p.cells[i].key, payee)
		s.Wanted = max(s.Wanted, p.txn.Deadline)
	}
}

// countBorrowing follows the placing or lifting of an intent. The count is the group's own, as if of a member 0.
func (p *part) countBorrowing(sign int64) {
	if p.txn.Acting.ByMember() && isLoan(p.txn) && SponsorOf(p.txn) == nil {
		s := p.spend(p.cells[0].key, 0)
		s.Borrowing -= sign * p.cells[0].want.Delta
		s.granted = s.Borrowing > 0
	}
}
