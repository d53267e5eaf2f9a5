package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A write across arcs is signed only once each of them has lately committed a block. Anybody's block will do, and
// its certificate takes one round trip to fetch, where a probe that runs takes three. A read will not, since it needs no disk.

// SettleFor, if it is called at once, lets a probe end when a holder shows a block of a later time than since.
// For a lookup, it has an entry fetch such a block if it has none.
func (e *Errand) SettleFor(since wire.Time) { e.since = since }

// settlesFor is 0 from the first retry on. Silence is a sign of trouble, and only an entry makes the voters replace a coordinator.
func (e *Errand) settlesFor() wire.Time {
	if e.round > 0 {
		return 0
	}
	return e.since
}

// takeLife measures nothing, since a write takes three times as long.
func (c *Courier) takeLife(from wire.Key, m *wire.Life) {
	r, known := c.routes.Get(m.Cert.Vote.Cohort)
	if !known {
		return
	}
	settled := slices.DeleteFunc(slices.Clone(r.errands), func(e *Errand) bool {
		return e.settlesFor() == 0 || e.since >= m.Cert.Vote.RunTime() || e.asked&r.seatOf(from) == 0
	})
	if len(settled) > 0 {
		r.takeShown(&m.Cert, c.host.Elapsed())
	}
	for _, e := range settled {
		if r.shown.Time > e.since {
			delivery := r.delivery(e.cohort)
			delivery.Shown = true
			e.finish(delivery)
		}
	}
}
