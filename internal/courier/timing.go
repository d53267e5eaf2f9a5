package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// timing is when an errand first left, and when it first left for the voter that now seems to coordinate.
type timing struct {
	left, reached time.Duration
	coordinator   wire.Key
}

// noteSent is called as an errand leaves for its queued seats.
func (r *route) noteSent(e *Errand) {
	t, now := &e.timing, r.courier.host.Elapsed()
	if !e.sent {
		t.left, t.reached = now, now
	}
	if leader := r.leader(); e.queued&leader != 0 && r.id(leader) != t.coordinator {
		t.reached, t.coordinator = now, r.id(leader)
	}
}

func (e *Errand) timed() spent.Leg {
	leg := spent.Leg{Tag: spent.TagOf(e.hash), Began: e.born, Sent: e.timing.left, Reached: e.timing.reached, Left: e.sent, Resends: e.tries}
	if e.route != nil {
		leg.Arc = e.route.cohort.Arc.Arc
	}
	return leg
}
