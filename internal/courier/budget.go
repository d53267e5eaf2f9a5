package courier

import "time"

// When many arcs fail at once, as in a cut, every client retries every request with more and more
// voters, and that load fails the arcs that were left. So beyond a request's first retry, a
// courier's retries are bounded by its new requests.

const (
	// Time alone pays for a message every retryCost, and each new request for half of one.
	retryCost = time.Second / 24
	// retryBurst lets a few requests at once try every voter.
	retryBurst = 96 * retryCost
	// lookupMessages and detourMessages stand for what those set off.
	lookupMessages = 12
	detourMessages = 8
)

// afford may overdraw, so that cheap retries cannot starve a costly one.
func (c *Courier) afford(messages int) bool {
	cost := time.Duration(messages) * retryCost
	return c.budget.Take(c.host.Elapsed(), cost, retryBurst+cost)
}

// MayDetour reports whether there is room to send a slow read again as a transaction.
func (c *Courier) MayDetour() bool { return c.afford(detourMessages) }
