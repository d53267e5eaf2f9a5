package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	approvalLasts = 2 * time.Minute
	exploreTick   = 250 * time.Millisecond
)

// audit is a voter's own check of a plan. Signatures show that the evidence is true, but not that
// it is all there is, so the voter probes the members called absent and questions the peers that
// the plan brings in or passes over.
type audit struct {
	plan *wire.Plan
	from wire.Key
	next []wire.Cohort
	// questioned are asked whether they are ready, and have until the time is up to reply.
	questioned []wire.Member
	replies    map[wire.Key]reply
	timeUp     bool
	probing    int
	absent     []wire.Key
}

type reply struct {
	willing bool
	ready   *wire.Ready
}

// approval is kept for each asker, so that one voter cannot crowd out another's.
type approval struct {
	from wire.Key
	next []wire.Cohort
	at   time.Duration
}

// Approve is a voter's judgement of a proposed change: it must be one that the voter has audited.
func (p *Planner) Approve(seat Seat, next []wire.Cohort) bool {
	t := p.findTenure(seat.Cohort().ID)
	return t != nil && slices.ContainsFunc(t.approved, func(a approval) bool {
		return p.host.Elapsed()-a.at < approvalLasts && slices.EqualFunc(a.next, next, sameChoice)
	})
}

func (a *audit) asks(id wire.Key) bool { return a != nil && has(a.questioned, id) }

func (p *Planner) onPlan(from wire.Key, plan *wire.Plan) {
	t := p.tenureOf(plan.Cohort)
	// On an idle arc a voter may not know the term, so any voter that can coordinate is heard.
	// Only the coordinator may interrupt an audit, and not with one that it has under way.
	if t == nil || !slices.Contains(t.cohort.Coordinators(), from) || t.audit != nil && (from != t.coordinator || from == t.audit.from) {
		return
	}
	if !p.soundPlan(t, plan) {
		for i := range plan.Readies {
			t.seat.Expose(plan.Readies[i].Contact.Card.Key, from)
		}
		p.send(from, &wire.PlanVerdict{
			Plan: planID(plan), Testimony: wire.Testimony{Cohort: plan.Cohort}, Contacts: p.newerContacts(plan, t.cohort.Members()),
		})
		return
	}
	a := &audit{plan: plan, from: from, next: choose(p.settings(), t.cohort.Cohort, plan), probing: 1}
	t.audit = a
	p.examine(t, a)
}

// examine waits until the peers near the arc are known, if the plan brings in a stranger. A voter
// that growth has left far from its arc could not otherwise tell that the stranger was hand-picked.
func (p *Planner) examine(t *tenure, a *audit) {
	if !a.plan.Split {
		if slices.ContainsFunc(t.incoming(a.next[0]), func(m wire.Member) bool { return !t.cohort.Has(m.ID) }) && !p.explore(t) {
			p.host.After(exploreTick, func() {
				if t.audit == a && p.findTenure(t.cohort.ID) == t {
					p.examine(t, a)
				}
			})
			return
		}
		p.question(t, a)
		for _, id := range a.plan.Absent {
			p.probe(t, a, id)
		}
	}
	a.probing--
	p.conclude(t, a)
}

func (p *Planner) probe(t *tenure, a *audit, id wire.Key) {
	if id == p.self {
		return
	}
	a.probing++
	p.overlay.Probe(id, func(alive bool) {
		if !alive {
			a.absent = append(a.absent, id)
		}
		a.probing--
		p.conclude(t, a)
	})
}

// question asks the incoming peers, and those that have a better claim to a seat than one of them.
func (p *Planner) question(t *tenure, a *audit) {
	next, centre := a.next[0], t.cohort.Arc.Centre()
	incoming := t.incoming(next)
	shrinks := len(next.Voters) < len(t.cohort.Voters)
	rivals := p.strangers(t, func(id wire.Key) bool { return !has(next.Voters, id) && !has(incoming, id) && !t.cohort.Has(id) })
	rivals = slices.DeleteFunc(slices.Concat(t.cohort.Standbys, rivals), func(rival wire.Member) bool {
		nearer := slices.ContainsFunc(incoming, func(m wire.Member) bool { return centre.Compare(rival.Position, m.Position) < 0 })
		return !nearer && !shrinks || has(incoming, rival.ID) || slices.Contains(a.plan.Absent, rival.ID) || t.seat.Barred(rival.ID)
	})
	a.questioned = slices.Concat(incoming, rivals)
	invite := &wire.Invite{Cohort: t.cohort.ID, Arc: t.cohort.Arc, Bytes: t.seat.Base().Tally.Bytes}
	for _, peer := range a.questioned {
		// An incoming peer may be too far from this voter for the overlay to know its address.
		if contact := contactIn(a.plan, peer.ID); contact != nil && p.contactOf(peer.ID) == nil {
			p.host.Send(host.Addr{ID: peer.ID, Dial: contact.Addr}, invite)
		} else {
			p.send(peer.ID, invite)
		}
	}
	p.host.After(p.answerTime(t), func() {
		a.timeUp = true
		p.conclude(t, a)
	})
}

// incoming lists the peers that a change gives a vote, or a first place in the cohort.
func (t *tenure) incoming(next wire.Cohort) []wire.Member {
	return slices.DeleteFunc(slices.Concat(next.Voters, next.Standbys), func(m wire.Member) bool {
		return t.cohort.Seat(m.ID) >= 0 || t.cohort.Has(m.ID) && !has(next.Voters, m.ID)
	})
}

// hearInAudit reports whether the audit was waiting for this reply.
func (p *Planner) hearInAudit(t *tenure, from wire.Key, r reply) bool {
	a := t.audit
	if _, heard := a.replies[from]; heard || !a.asks(from) {
		return false
	}
	put(&a.replies, from, r)
	p.conclude(t, a)
	return true
}

func (p *Planner) conclude(t *tenure, a *audit) {
	if t.audit != a || a.probing > 0 || !a.timeUp && len(a.replies) < len(a.questioned) {
		return
	}
	t.audit = nil
	verdict := &wire.PlanVerdict{Plan: planID(a.plan), Testimony: wire.Testimony{
		Cohort: t.cohort.ID, Voter: p.self, Time: wire.TimeOf(p.host.Now()), Absent: a.absent,
	}}
	if len(a.absent) > 0 {
		verdict.Testimony.Signature = p.signer.Sign(testimonyClaim(p.trust, verdict.Testimony).Digest)
	}
	if a.plan.Split {
		verdict.Approved = p.oversized(t, splitSlack)
	} else {
		verdict.Approved = p.nothingWithheld(t, a, verdict) && p.justified(t, a)
	}
	if verdict.Approved {
		t.approved = slices.DeleteFunc(t.approved, func(old approval) bool { return old.from == a.from })
		t.approved = append(t.approved, approval{a.from, a.next, p.host.Elapsed()})
	}
	p.send(a.from, verdict)
}

// nothingWithheld reports whether the change stands once this voter's own evidence is added to
// the plan's. It puts that evidence in the verdict.
func (p *Planner) nothingWithheld(t *tenure, a *audit, verdict *wire.PlanVerdict) bool {
	next, fuller := a.next[0], *a.plan
	for _, peer := range a.questioned {
		if ready := a.replies[peer.ID].ready; ready != nil && !hasReady(a.plan.Readies, peer.ID) {
			verdict.Readies = append(verdict.Readies, *ready)
		}
	}
	verdict.Contacts = p.newerContacts(a.plan, t.incoming(next))
	fuller.Readies = slices.Concat(a.plan.Readies, verdict.Readies)
	fuller.Contacts = slices.Concat(verdict.Contacts, a.plan.Contacts)
	better := choose(p.settings(), t.cohort.Cohort, &fuller)[0]

	// Leaving a sitting member where it is only delays a change, and is left to complaints.
	// What is refused is to seat a peer that the fuller evidence would not, or to drop one that it would keep.
	deserved := func(id wire.Key, votes bool) bool {
		return has(better.Voters, id) || !votes && has(better.Standbys, id)
	}
	undeserved := slices.ContainsFunc(t.incoming(next), func(m wire.Member) bool { return !deserved(m.ID, has(next.Voters, m.ID)) })
	wronged := slices.ContainsFunc(t.cohort.Members(), func(m wire.Member) bool {
		return t.cohort.Seat(m.ID) >= 0 && has(better.Voters, m.ID) && !has(next.Voters, m.ID) ||
			deserved(m.ID, false) && !has(next.Voters, m.ID) && !has(next.Standbys, m.ID)
	})
	return !undeserved && !wronged && len(next.Voters) >= min(len(better.Voters), len(t.cohort.Voters))
}

// justified checks the plan's claims about other peers against what they told this voter.
func (p *Planner) justified(t *tenure, a *audit) bool {
	next := a.next[0]
	incoming := t.incoming(next)
	var passedOver []wire.Member
	for _, peer := range a.questioned {
		r, heard := a.replies[peer.ID]
		switch {
		case has(incoming, peer.ID):
			// A peer that only dials out may have no link to this voter: its signature must do.
			if r.ready == nil && (heard || peer.Public) {
				return false
			}
		case r.willing && !has(next.Standbys, peer.ID):
			passedOver = append(passedOver, peer)
		}
	}
	picked := slices.ContainsFunc(incoming, func(m wire.Member) bool { return !t.cohort.Has(m.ID) && p.picked(t, next, m, passedOver) })
	// A peer that has had its chance to copy, and has missed it, must not hold a retirement up.
	hasty := len(next.Voters) < len(t.cohort.Voters) && slices.ContainsFunc(a.questioned, func(m wire.Member) bool {
		c := t.findProspect(m.ID)
		return a.replies[m.ID].willing && !has(next.Voters, m.ID) && (c == nil || c.excuses == 0)
	})
	// An epoch that changes nothing would only reset the terms, and with them any complaints.
	return !picked && !hasty && !sameChoice(next, t.cohort.Cohort.Cohort) && countPublic(next.Voters) > 0 && all(a.plan.Absent, func(id wire.Key) bool {
		return slices.Contains(a.absent, id) || p.testified(t, a.plan.Testimonies, id)
	})
}

// picked reports whether a stranger comes in ahead of too many willing peers. Nearer ones may be
// slow to copy, but not a whole cohort of them. For one of the f + 1 seats that need a peer that
// accepts connections, only such peers are rivals, and f + 1 of them are too many.
func (p *Planner) picked(t *tenure, next wire.Cohort, stranger wire.Member, passedOver []wire.Member) bool {
	nearer := slices.DeleteFunc(slices.Clone(passedOver), func(m wire.Member) bool {
		return t.cohort.Arc.Centre().Compare(m.Position, stranger.Position) > 0
	})
	publicSeats := faults(len(next.Voters)) + 1
	needed := stranger.Public && has(next.Voters, stranger.ID) && countPublic(next.Voters) <= publicSeats
	return len(nearer) >= int(p.settings().Voters) && (!needed || countPublic(nearer) >= publicSeats)
}
