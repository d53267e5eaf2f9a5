package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// DrawHinter picks a voter to ask for a watch's hints, at random, so that watchers spread over the cohort.
// The coordinator, which has the most to do, comes last.
func (c *Courier) DrawHinter(cohort *lineage.Proved, avoid []wire.Key) (id wire.Key, found bool) {
	r := c.routeTo(cohort)
	usable := r.where(func(peer *contact) bool { return peer.Addr != "" && !slices.Contains(avoid, peer.ID) }) &^ r.down()
	if usable == 0 {
		return id, false
	}
	if usable != r.leader() {
		usable &^= r.leader()
	}
	for range c.host.Rand().IntN(usable.count()) {
		usable = usable.rest()
	}
	return r.id(usable), true
}

// Lease sends a voter a watch's lease, for which it may once say who coordinates.
func (c *Courier) Lease(voter wire.Key, m *wire.Watch) {
	if r, ok := c.routes.Get(m.Cohort); ok {
		r.solicited |= r.seatOf(voter)
	}
	c.host.Send(c.book.addr(voter), m)
}

// HintedTerm takes the term in a watch's hint, so that the read which follows need not wait for a coordinator that has gone.
func (c *Courier) HintedTerm(cohort wire.Hash, from wire.Key, term uint64) {
	c.hear(from)
	if r, ok := c.routes.Get(cohort); ok && term > r.term {
		r.redirect(from, &wire.Located{Holds: true, Term: term}, false)
	}
}
