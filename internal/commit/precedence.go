package commit

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Checks are judged first, across arcs too. So an op that does not suit its key ends an attempt only once
// the other arcs have voted, or have had their time. Every sending of a request then finds the same failure,
// in whatever order its arcs answer. Nothing can apply meanwhile, since that takes a yes from every arc.

// awaitChecks holds back an arc's word that an op does not suit its key.
func (a *attempt) awaitChecks(d *courier.Delivery) {
	if a.unsuited != nil {
		return
	}
	a.unsuited = new(*d)
	if !slices.ContainsFunc(a.open, func(p ring.Position) bool { return !resultOf(d).Arc.Contains(p) }) {
		return
	}
	wait := slowAfter
	if a.checksDue != nil {
		wait = a.checksDue(a.unsuited)
	}
	a.host.After(wait, func() {
		if !a.stopped {
			a.stop()
			a.ended(a.unsuited)
		}
	})
}

// weightier picks what ends an attempt that d has stopped. An arc that says "try again" has judged no check yet.
func (a *attempt) weightier(d *courier.Delivery) *courier.Delivery {
	if a.unsuited == nil || d.Refusal == nil && (resultOf(d).Verdict == wire.VerdictCheckFailed || resultOf(d).Verdict == wire.VerdictRetry) {
		return d
	}
	return a.unsuited
}

// checksDue gives all of a run's attempts one span to share, which leaves time to report the failure.
func (r *run) checksDue(unsuited *courier.Delivery) time.Duration {
	if r.unsuited == nil {
		r.unsuited, r.checksEnd = unsuited, r.host.Elapsed()+min(r.left()/2, slowAfter)
	}
	return max(0, r.checksEnd-r.host.Elapsed())
}
