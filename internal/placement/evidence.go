package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A Ready is fresh if its block is within either of these of the newest.
	freshBlocks = 64
	freshTime   = 30 * time.Second
	// wordLasts bounds the replay of a voter's signed word, and allows for its clock.
	wordLasts = 3 * time.Minute
)

func readyClaim(t *identity.Trust, m wire.Ready) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Contact.Card.Key, Digest: t.Digest("ready", &m), Signature: signature}
}

func testimonyClaim(t *identity.Trust, m wire.Testimony) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Voter, Digest: t.Digest("testimony", &m), Signature: signature}
}

func noRoomClaim(t *identity.Trust, m wire.NoRoom) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Voter, Digest: t.Digest("no room", &m), Signature: signature}
}

// soundReady checks that a Ready is about this cohort, is fresh, and comes from a card's holder.
func (p *Planner) soundReady(t *tenure, m *wire.Ready) bool {
	base := t.seat.Base()
	fresh := m.Height+freshBlocks >= base.Height || m.Time.Add(freshTime) >= base.Time
	return m.Cohort == t.cohort.ID && fresh && !t.seat.Barred(m.Contact.Card.Key) && m.Contact.Card.Role == wire.RolePeer &&
		p.trust.CheckCard(&m.Contact.Card) == nil && p.trust.Holds(readyClaim(p.trust, *m))
}

// soundContact checks that a member's contact is its own, and the newest that this peer knows.
func (p *Planner) soundContact(contact *wire.Contact) bool {
	if p.overlay.Meet(contact) != nil {
		return false
	}
	known := p.contactOf(contact.Card.Key)
	return known != nil && *known == *contact
}

// newerContacts lists this peer's later versions of the contacts in a plan.
func (p *Planner) newerContacts(plan *wire.Plan, members []wire.Member) (newer []wire.Contact) {
	for _, member := range members {
		if shown, newest := contactIn(plan, member.ID), p.contactOf(member.ID); shown != nil && newest != nil && newest.Seq > shown.Seq {
			newer = append(newer, *newest)
		}
	}
	return newer
}

// soundWord checks that a statement is about this cohort, is recent, and was signed by a voter.
func (p *Planner) soundWord(t *tenure, cohort wire.Hash, at wire.Time, claim identity.Claim) bool {
	now := wire.TimeOf(p.host.Now())
	return cohort == t.cohort.ID && t.cohort.Seat(claim.Key) >= 0 &&
		at >= now.Add(-wordLasts) && at <= now.Add(wordLasts) && p.trust.Holds(claim)
}

// testified reports whether more than f different voters have sworn that a member is absent.
func (p *Planner) testified(t *tenure, testimonies []wire.Testimony, id wire.Key) bool {
	var voters []wire.Key
	for _, m := range testimonies {
		if slices.Contains(m.Absent, id) && !slices.Contains(voters, m.Voter) && p.soundWord(t, m.Cohort, m.Time, testimonyClaim(p.trust, m)) {
			voters = append(voters, m.Voter)
		}
	}
	return len(voters) > t.cohort.Faults()
}

// soundPlan checks all of a plan that needs no questions to other peers.
func (p *Planner) soundPlan(t *tenure, plan *wire.Plan) bool {
	members := len(t.cohort.Voters) + len(t.cohort.Standbys)
	if max(len(plan.Contacts), len(plan.Absent), len(plan.Barred), len(plan.Testimonies)) > members {
		return false
	}
	for i := range plan.Readies {
		if !p.soundReady(t, &plan.Readies[i]) {
			return false
		}
	}
	for i := range plan.Contacts {
		if !t.cohort.Has(plan.Contacts[i].Card.Key) || !p.soundContact(&plan.Contacts[i]) {
			return false
		}
	}
	return all(plan.Revoked, p.trust.Revoked) && all(plan.Barred, t.seat.Barred) && all(plan.Absent, t.cohort.Has) &&
		all(plan.Abandoned, func(id wire.Key) bool { return slices.Contains(plan.Absent, id) })
}

func all(ids []wire.Key, holds func(wire.Key) bool) bool {
	return !slices.ContainsFunc(ids, func(id wire.Key) bool { return !holds(id) })
}

// gather collects this voter's evidence into a plan.
func (p *Planner) gather(t *tenure, s survey) *wire.Plan {
	now := p.host.Elapsed()
	plan := &wire.Plan{Cohort: t.cohort.ID, Absent: s.absent, Testimonies: slices.Clone(t.testimonies)}
	copying := s.exploring
	for _, c := range t.prospects {
		switch {
		case t.cohort.Seat(c.ID) >= 0 || p.trust.Revoked(c.ID) || t.seat.Barred(c.ID):
		case c.isReady(now):
			ready := *c.ready
			if newest := p.contactOf(c.ID); newest == nil || newest.Seq <= ready.Contact.Seq {
				plan.Readies = append(plan.Readies, ready)
			}
		case c.wanted.on && now >= c.excusedUntil:
			copying = true
		}
	}
	plan.MayShrink = !copying
	for _, id := range s.absent {
		if !copying && !p.awaits(t, id) {
			plan.Abandoned = append(plan.Abandoned, id)
		}
	}
	for _, member := range t.cohort.Members() {
		peer, _ := p.overlay.Peer(member.ID)
		switch {
		case p.trust.Revoked(member.ID):
			plan.Revoked = append(plan.Revoked, member.ID)
		case t.seat.Barred(member.ID):
			plan.Barred = append(plan.Barred, member.ID)
		case peer.Contact == nil:
		case peer.Member != member || peer.Rules > t.cohort.Rules || !t.suits(member, peer.Reach, peer.Leaving, peer.Rules):
			plan.Contacts = append(plan.Contacts, *peer.Contact)
		}
	}
	return plan
}
