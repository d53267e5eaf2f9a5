package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// visitLasts is how long a learner follows an arc after its last invitation.
	visitLasts = 2 * time.Minute
	maxVisits  = 64
)

// visit is an arc that this peer has been invited to copy, and holds no seat in yet.
type visit struct {
	arc     ring.Arc
	cohort  wire.Hash
	voters  []wire.Member
	bytes   uint64
	invited time.Duration
	// budget is the one under which the arc was accepted.
	budget uint64
	// lingering marks an arc that this peer has lost its place in, and has not been asked back to.
	lingering bool
}

func (p *Planner) onInvite(from host.Sender, m *wire.Invite) {
	seats := p.holdings.Seats()
	var seat Seat
	if i := slices.IndexFunc(seats, func(s Seat) bool { return s.Cohort().ID == m.Cohort }); i >= 0 {
		seat = seats[i]
	}
	unready := &wire.Unready{Cohort: m.Cohort, Serial: p.trust.Charter().Serial}
	if seat == nil {
		unready.Why = p.startCopy(from.ID, m, seats)
		p.send(from.ID, unready)
		return
	}
	cohort, contact := seat.Cohort(), p.contactOf(p.self)
	if cohort.Seat(from.ID) < 0 || contact == nil {
		return
	}
	if cohort.Seat(p.self) < 0 {
		if !p.offers(cohort.Arc.Arc) {
			unready.Why = wire.HindranceDeclined
			p.send(from.ID, unready)
			return
		}
		if m.Copy {
			seat.CatchUp()
		}
	}
	if !cohort.Has(p.self) && m.Copy {
		p.visit(cohort.Arc.Arc).invited = p.host.Elapsed()
		p.stopLingering(cohort.Arc.Arc)
	}
	if !seat.Current() {
		unready.Why = wire.HindranceCopying
		p.send(from.ID, unready)
		return
	}
	base := seat.Base()
	ready := &wire.Ready{Cohort: m.Cohort, Height: base.Height, Time: base.Time, Contact: *contact}
	ready.Signature = p.signer.Sign(readyClaim(p.trust, *ready).Digest)
	// The block that it names must outlast a power cut, for the old holders may then let go.
	p.disk.AfterSync(func() { p.send(from.ID, ready) })
}

// startCopy answers an invitation to a cohort in which this peer has no seat yet.
func (p *Planner) startCopy(from wire.Key, m *wire.Invite, seats []Seat) wire.Hindrance {
	arc := m.Arc.Arc
	for _, v := range p.visits {
		if _, _, copying := p.holdings.Copying(v.arc); copying && v.cohort == m.Cohort && has(v.voters, from) {
			if m.Copy {
				v.invited = p.host.Elapsed()
			}
			return wire.HindranceCopying
		}
	}
	if m.Proof == nil {
		if !p.accepts(arc, m.Bytes, seats) {
			return wire.HindranceDeclined
		}
		return wire.HindranceUnknownCohort
	}
	cohort := &m.Proof.Cohort
	bytes := max(m.Bytes, cohort.Start.Bytes/2)
	if !m.Copy || cohort.Arc != m.Arc || wire.Sum("cohort", cohort) != m.Cohort || !has(cohort.Voters, from) ||
		!p.accepts(arc, bytes, seats) || len(p.visits) >= maxVisits {
		return wire.HindranceDeclined
	}
	p.overlay.Learn(m.Hints)
	if p.holdings.Learn(m.Proof) != nil {
		return wire.HindranceDeclined
	}
	*p.visit(arc) = visit{arc: arc, cohort: m.Cohort, voters: cohort.Voters, bytes: bytes, invited: p.host.Elapsed(), budget: p.roomBytes(1)}
	p.stopLingering(arc)
	if p.holdings.StoredBytes()+bytes > p.roomBytes(acceptShare) {
		p.unlearn(func(v *visit) bool { return v.lingering })
		p.holdings.Shed()
	}
	return wire.HindranceCopying
}

func (p *Planner) visit(arc ring.Arc) *visit {
	if i := slices.IndexFunc(p.visits, func(v *visit) bool { return v.arc == arc }); i >= 0 {
		return p.visits[i]
	}
	v := &visit{arc: arc, invited: p.host.Elapsed()}
	p.visits = append(p.visits, v)
	return v
}

// Lingers decides whether this peer follows an arc for a while after losing its place, so that a recall
// costs no copy. It does whenever it has room, since a cut that will recall it may not have shown yet.
func (p *Planner) Lingers(seat Seat, next *lineage.Cohort) bool {
	if !p.offers(next.Arc.Arc) || seat.Barred(p.self) || p.trust.Revoked(p.self) || p.offer.storedBytes > p.roomBytes(acceptShare) {
		return false
	}
	p.visit(next.Arc.Arc).lingering = true
	return true
}

func (p *Planner) lingersIn(cohort *lineage.Proved) bool {
	return !cohort.Has(p.self) && slices.ContainsFunc(p.visits, func(v *visit) bool { return v.lingering && v.arc.Covers(cohort.Arc.Arc) })
}

// stopLingering takes in that this peer is asked back to an arc, which may have split meanwhile.
func (p *Planner) stopLingering(arc ring.Arc) {
	for _, v := range p.visits {
		if v.lingering && v.arc.Overlaps(arc) {
			v.invited, v.lingering = p.host.Elapsed(), false
		}
	}
}

// endVisits stops following arcs whose invitations have stopped, or for which there is no longer
// room. A wiped peer can accept a new arc before it finds its own, and would shed it once seated.
func (p *Planner) endVisits(seats []Seat) {
	var bytes uint64
	for _, seat := range seats {
		bytes += seat.Base().Tally.Bytes
		if cohort := seat.Cohort(); cohort.Has(p.self) {
			p.visits = slices.DeleteFunc(p.visits, func(v *visit) bool { return v.arc == cohort.Arc.Arc })
		} else {
			p.visit(cohort.Arc.Arc) // it may date from before a split or a restart
		}
	}
	crowded := len(p.visits) > 0 && bytes > p.roomBytes(pressureShare)
	p.unlearn(func(v *visit) bool {
		return p.host.Elapsed()-v.invited > visitLasts || !p.offers(v.arc) || crowded && !p.outlastsDip(v, bytes, seats)
	})
}

// unlearn ends the visits that pass a test.
func (p *Planner) unlearn(over func(*visit) bool) {
	var ended []*visit
	for _, v := range p.visits {
		if over(v) {
			ended = append(ended, v)
		}
	}
	p.visits = slices.DeleteFunc(p.visits, func(v *visit) bool { return slices.Contains(ended, v) })
	for _, v := range ended {
		p.holdings.Unlearn(v.arc)
	}
}

// outlastsDip reports whether a visit goes on though the held bytes no longer fit. An arc nearer than the
// farthest is accepted whenever the budget is up, so one that each dip ended would be copied again after each.
func (p *Planner) outlastsDip(v *visit, heldBytes uint64, seats []Seat) bool {
	return !p.offer.full && float64(heldBytes) <= pressureShare*float64(v.budget) &&
		reachNeeded(p.position, v.arc) < p.burdenBeside(v.arc, seats).farthest
}
