package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter with no room says so every claimEvery, and the coordinator acts on that for claimLasts.
// Voters accept the evidence for longer, so that they never refuse an honest coordinator's block.
const (
	claimEvery     = 15 * time.Second
	claimLasts     = 50 * time.Second
	allowanceLasts = 2 * time.Minute
)

type heardClaim struct {
	wire.NoRoom
	at time.Duration
}

// shortage is what one voter knows of its cohort's lack of room.
type shortage struct {
	// claimedTo is the coordinator that has this voter's own claim, if any.
	claimedTo wire.Key
	claimedAt time.Duration
	// claims are those made to this peer, which it last showed to voters in term shownIn, good until shownUntil.
	claims                  []heardClaim
	shownIn                 uint64
	shownUntil, allowsUntil time.Duration
}

// Full reports whether more than f voters have no room, so that a coordinator should refuse writes
// that grow the arc. It sends voters the evidence before it first says so.
func (p *Planner) Full(seat Seat) bool {
	t, now := p.findTenure(seat.Cohort().ID), p.host.Elapsed()
	if t == nil {
		return false
	}
	s := &t.shortage
	s.claims = slices.DeleteFunc(s.claims, func(c heardClaim) bool { return now-c.at > claimLasts })
	if len(s.claims) <= t.cohort.Faults() {
		return false
	}
	if now >= s.shownUntil || s.shownIn != seat.Term() {
		s.shownUntil, s.shownIn, s.allowsUntil = now+claimEvery, seat.Term(), now+allowanceLasts
		evidence := &wire.Shortage{Cohort: t.cohort.ID}
		for _, claim := range s.claims {
			evidence.Claims = append(evidence.Claims, claim.NoRoom)
		}
		p.tellVoters(t, evidence)
	}
	return true
}

// AllowsFull reports whether this voter has lately seen evidence that the arc is full.
func (p *Planner) AllowsFull(seat Seat) bool {
	t := p.findTenure(seat.Cohort().ID)
	return t != nil && p.host.Elapsed() < t.shortage.allowsUntil
}

// relievesShortage reports whether a change cannot wait without the arc's saying that it is full:
// it unseats a voter that has run out of room, or most of f voters that have withdrawn their offers.
func (p *Planner) relievesShortage(t *tenure, plan *wire.Plan, next wire.Cohort) bool {
	withdrawn := 0
	for _, voter := range t.cohort.Voters {
		if contact := contactIn(plan, voter.ID); contact == nil || eligible(contact, t.cohort.Cohort) || has(next.Voters, voter.ID) {
			continue
		}
		if slices.ContainsFunc(t.shortage.claims, func(c heardClaim) bool { return c.Voter == voter.ID }) {
			return true
		}
		withdrawn++
	}
	return withdrawn > t.cohort.Faults()/2
}

// reportRoom keeps the coordinator told of whether this voter has room.
func (p *Planner) reportRoom(t *tenure) {
	s, now := &t.shortage, p.host.Elapsed()
	switch {
	case p.offer.full && (s.claimedTo != t.coordinator || now-s.claimedAt >= claimEvery):
		s.claimedTo, s.claimedAt = t.coordinator, now
		claim := wire.NoRoom{Cohort: t.cohort.ID, Voter: p.self, Time: wire.TimeOf(p.host.Now())}
		claim.Signature = p.signer.Sign(noRoomClaim(p.trust, claim).Digest)
		p.send(t.coordinator, &wire.Shortage{Cohort: t.cohort.ID, Claims: []wire.NoRoom{claim}})
	case !p.offer.full && s.claimedTo != wire.Key{}:
		p.send(s.claimedTo, &wire.Shortage{Cohort: t.cohort.ID})
		s.claimedTo = wire.Key{}
	}
}

func (p *Planner) onShortage(from wire.Key, m *wire.Shortage) {
	t, now := p.tenureOf(m.Cohort), p.host.Elapsed()
	if t == nil || t.cohort.Seat(from) < 0 || len(m.Claims) > len(t.cohort.Voters) {
		return
	}
	s := &t.shortage
	var sound []heardClaim
	for _, claim := range m.Claims {
		repeated := slices.ContainsFunc(sound, func(c heardClaim) bool { return c.Voter == claim.Voter })
		if !repeated && p.soundWord(t, claim.Cohort, claim.Time, noRoomClaim(p.trust, claim)) {
			sound = append(sound, heardClaim{claim, now})
		}
	}
	if len(sound) > t.cohort.Faults() {
		s.allowsUntil = now + allowanceLasts
	}
	if len(m.Claims) <= 1 {
		s.claims = slices.DeleteFunc(s.claims, func(c heardClaim) bool { return c.Voter == from })
		if len(sound) == 1 && sound[0].Voter == from {
			s.claims = append(s.claims, sound[0])
		}
	}
}
