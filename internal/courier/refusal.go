package courier

import "github.com/lanternfield/ringcohort/internal/wire"

// objection is who has refused an errand, by reason.
type objection struct {
	by [wire.ReasonFull + 1]seats
	// reachable is how many voters the latest to lack a super-majority could reach.
	reachable int
	// why is that voter's own words.
	why string
}

func (c *Courier) takeRefusal(from wire.Key, m *wire.Refusal) {
	if m.Reason < wire.ReasonNoQuorum || m.Reason > wire.ReasonFull {
		return
	}
	for _, request := range m.Requests {
		for e := c.waiting[request]; e != nil; e = e.twin {
			r := e.route
			if e.ended() || r == nil || e.lookup != nil || m.Cohort != r.cohort.ID && m.Cohort != (wire.Hash{}) {
				continue
			}
			if voter := r.seatOf(from); voter != 0 {
				r.refused(e, voter, m)
			}
		}
	}
}

func (r *route) refused(e *Errand, voter seats, m *wire.Refusal) {
	if e.objection == nil {
		e.objection = &objection{}
	}
	by := &e.objection.by[m.Reason]
	switch {
	case m.Reason == wire.ReasonOverloaded && voter&(e.everAsked|r.leader()) == 0:
		// Every voter sees the request in a block or a round, and so could throttle its client.
	case m.Reason == wire.ReasonOverloaded:
		*by |= voter
		crowd := &r.flows[e.kind].crowd
		crowd.refusedAt = r.courier.host.Elapsed()
		crowd.strain(crowd.refusedAt)
		if e.round < eagerRounds { // the cohort is there, and a lookup would only add to its load
			r.nextLookup = crowd.strainEnds
		}
		if voter == r.leader() && !r.deniedRoom(e, m) {
			crowd.turnAway(e)
		}
	case m.Reason == wire.ReasonNoQuorum:
		*by |= voter
		e.objection.reachable, e.objection.why = int(m.Reachable), m.Detail
		if r.out = true; e.asked == voter && !r.stalled && !r.courier.thrifty() {
			r.ask(e, r.after(0, helpers, r.down()))
		}
	case e.merged&voter != 0:
		e.alone, e.merged, e.asked = true, e.merged&^voter, e.asked&^voter
		r.ask(e, voter)
	default:
		e.alone = true
		*by |= voter
		if by.count() < r.witnesses() {
			r.ask(e, r.public)
			return
		}
		delivery := r.delivery(e.cohort)
		delivery.Refusal = m
		if by.count() <= r.cohort.Faults() {
			delivery.Refusal = &wire.Refusal{Reason: wire.ReasonNoQuorum, Detail: "too few voters can be asked to confirm this: " + m.Detail}
		}
		e.finish(delivery)
	}
}
