package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// When many arcs fail at once, as in a cut or an overload, every client retries every request with
// more and more voters, and that load fails the arcs that were left. So retries are paid for, by
// time and by answers, and a courier that sees or hears of trouble in many arcs turns thrifty: each retry then
// goes to one voter, at a higher price.

const (
	// Time alone pays for a message every retryCost, or every thriftyCost.
	retryCost   = time.Second / 24
	thriftyCost = 6 * retryCost
	proofEarns  = thriftyCost / 4
	// retryBurst lets a few requests at once try every voter.
	retryBurst = 96 * retryCost
	// lookupMessages and detourMessages stand for what those set off.
	lookupMessages = 12
	detourMessages = 8
)

// A courier is thrifty while over two arcs have late errands, and over an eighth of all errands are
// late. One failover is not enough, however busy its arc, nor are a storm's scattered ones.
const (
	lateArcGap    = time.Second
	lateArcCost   = lateArcGap / 2
	lateCost      = time.Second / 2
	punctualEarns = lateCost / 8
	thriftyAbove  = 2 * time.Second
	maxTrouble    = 3 * thriftyAbove
)

// upheavalNews is how long a peer's word of an upheaval counts.
const upheavalNews = 2 * longestWait

type budget struct {
	spent, lateArcs, lateErrands host.Bucket
	// A peer sees an upheaval for itself. A client with few requests cannot, and takes the word of two peers, of which teller spoke last.
	upheaval               func() bool
	teller                 wire.Key
	toldUntil, agreedUntil time.Duration
}

func (b *budget) hearOfUpheaval(from wire.Key, now time.Duration) {
	if from != b.teller {
		b.agreedUntil = b.toldUntil
	}
	b.teller, b.toldUntil = from, now+upheavalNews
}

func (b *budget) proved(e *Errand) {
	if b.spent.Give(proofEarns); e.tries == 0 {
		b.lateErrands.Give(punctualEarns)
	}
}

// noteLate counts a try that has failed.
func (r *route) noteLate(e *Errand, now time.Duration) {
	b := &r.courier.budget
	e.tries++
	b.lateErrands.Take(now, lateCost, maxTrouble)
	if now >= r.nextLate {
		r.nextLate = now + lateArcGap
		b.lateArcs.Take(now, lateArcCost, maxTrouble)
	}
}

func (c *Courier) thrifty() bool {
	b, now := &c.budget, c.host.Elapsed()
	return min(b.lateArcs.Owed(now), b.lateErrands.Owed(now)) > thriftyAbove || now < b.agreedUntil || b.upheaval != nil && b.upheaval()
}

func (c *Courier) price(messages int) time.Duration {
	if c.thrifty() {
		return time.Duration(messages) * thriftyCost
	}
	return time.Duration(messages) * retryCost
}

// afford may overdraw, so that cheap retries cannot starve a costly one.
func (c *Courier) afford(messages int) bool {
	cost := c.price(messages)
	return c.budget.spent.Take(c.host.Elapsed(), cost, retryBurst+cost)
}

// canSpare is afford for what will probably be in vain, and leaves half of the budget for the rest.
func (c *Courier) canSpare(messages int) bool {
	return c.budget.spent.Owed(c.host.Elapsed()) <= retryBurst/2 && c.afford(messages)
}

// MayDetour reports whether there is room to send a slow read again as a transaction.
func (c *Courier) MayDetour() bool { return !c.thrifty() && c.afford(detourMessages) }
