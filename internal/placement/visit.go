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
	// lingerShare is the share of its budget above which a peer keeps its room for arcs that want it.
	lingerShare = 0.5
)

// visit is an arc that this peer has been invited to copy, and holds no seat in yet.
type visit struct {
	arc     ring.Arc
	cohort  wire.Hash
	voters  []wire.Member
	bytes   uint64
	invited time.Duration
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
	*p.visit(arc) = visit{arc: arc, cohort: m.Cohort, voters: cohort.Voters, bytes: bytes, invited: p.host.Elapsed()}
	if p.holdings.StoredBytes()+bytes > p.roomBytes(acceptShare) {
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

// Lingers reports whether this peer should follow an arc for a while after losing its place, so that
// a recall costs no copy. A recall is likely during a cut, or if it was dropped only for seeming absent.
func (p *Planner) Lingers(seat Seat, next *lineage.Cohort) bool {
	if !p.offers(next.Arc.Arc) || seat.Barred(p.self) || p.trust.Revoked(p.self) || p.offer.storedBytes > p.roomBytes(lingerShare) {
		return false
	}
	return p.restrained || slices.ContainsFunc(next.Standbys, func(m wire.Member) bool {
		return next.Arc.Centre().Compare(p.position, m.Position) < 0
	})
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
	var ended []ring.Arc
	p.visits = slices.DeleteFunc(p.visits, func(v *visit) bool {
		over := p.host.Elapsed()-v.invited > visitLasts || !p.offers(v.arc) || bytes > p.roomBytes(pressureShare)
		if over {
			ended = append(ended, v.arc)
		}
		return over
	})
	for _, arc := range ended {
		p.holdings.Unlearn(arc)
	}
}
