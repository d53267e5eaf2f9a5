package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Equal gets share one query, and those that come thick and fast wait a moment for it. Each began before
// its nonce left this process, so the answer is fresh for all of them.

const (
	// herdParts of that moment make the time that a read takes.
	herdParts = 12
	maxHerds  = 1024
)

// herd is the equal gets that leave in one instant.
type herd struct {
	nonce wire.ID
	query wire.Hash
	// Unless some are waiting for leaves to come, instant is the one at whose end it goes, or went.
	instant uint64
	leaves  time.Duration
	waiting []*Errand
}

// herdOf gives nil for a query that is not a lone get.
func (c *Courier) herdOf(q *wire.Query) *herd {
	if len(q.Ops) != 1 || q.Ops[0].Kind != wire.OpGet {
		return nil
	}
	get, now := loneGet{q.App, q.Ops[0].Name}, c.host.Elapsed()
	last := c.herds[get]
	if last != nil && (len(last.waiting) > 0 || last.instant == c.instant) {
		return last
	}
	if c.herds == nil || len(c.herds) >= maxHerds {
		c.herds = map[loneGet]*herd{}
	}
	h := &herd{nonce: host.NewID(c.host), instant: c.instant, leaves: now}
	c.herds[get] = h
	// One that follows the answer to the last, as in a loop, has nobody to wait for.
	if last != nil && c.waiting[last.query] != nil {
		h.leaves = max(now, last.leaves+min(c.pace[kindRead].Mean, firstRoundTrip)/herdParts)
	}
	return h
}

// loneGet is the key of a query with one get. Queries that differ in more share only a nonce.
type loneGet struct {
	app  wire.ID
	name wire.Name
}

// beginWith is begin, for a get that leaves with its herd.
func (c *Courier) beginWith(h *herd, e *Errand) *Errand {
	h.query = e.hash
	wait := h.leaves - c.host.Elapsed()
	if len(h.waiting) == 0 && wait <= 0 {
		return c.begin(e)
	}
	if len(h.waiting) == 0 {
		c.host.After(wait, func() {
			c.fresh, h.waiting, h.instant = append(c.fresh, h.waiting...), nil, c.instant
			c.flush.Within(0)
		})
	}
	c.enrol(e)
	h.waiting = append(h.waiting, e)
	return e
}
