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
	// evidenceLead is the evidence's head start, since a small block can overtake it.
	evidenceLead = 500 * time.Millisecond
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
	// claims are those made to this peer. shown times there being enough, which voters were last sent at shownAt.
	claims               []heardClaim
	shown                spell
	shownAt, allowsUntil time.Duration
	// refusesUntil is how long each member's refusal stands, and nextRefusal when this peer repeats its own.
	refusesUntil map[wire.Key]time.Duration
	nextRefusal  time.Duration
	// cramped is when each voter last asked this one to count the halves, and nextCramped when this one may next ask.
	cramped     map[wire.Key]time.Duration
	nextCramped time.Duration
}

// Full reports whether more than f voters have no room, so that a coordinator should refuse writes
// that grow the arc. It says so only once the evidence has had time to reach the voters.
func (p *Planner) Full(seat Seat) bool {
	a := p.arcOf(seat.Cohort().ID)
	return a != nil && a.showShortage()
}

// showShortage keeps the voters supplied with the evidence that the arc is full, and reports whether they have it.
func (a *arcState) showShortage() bool {
	s, now := &a.shortage, a.host.Elapsed()
	s.claims = slices.DeleteFunc(s.claims, func(c heardClaim) bool { return now-c.at > claimLasts })
	wasShown := s.shown.on
	arrived := s.shown.note(len(s.claims) > a.cohort.Faults(), now, evidenceLead)
	if s.shown.on && (!wasShown || now-s.shownAt >= claimEvery) {
		s.shownAt, s.allowsUntil = now, now+allowanceLasts
		evidence := &wire.Shortage{Cohort: a.cohort.ID}
		for _, claim := range s.claims {
			evidence.Claims = append(evidence.Claims, claim.NoRoom)
		}
		a.tellVoters(evidence)
	}
	return arrived
}

// AllowsFull reports whether this voter has lately seen evidence that the arc is full.
func (p *Planner) AllowsFull(seat Seat) bool {
	a := p.arcOf(seat.Cohort().ID)
	return a != nil && p.host.Elapsed() < a.shortage.allowsUntil
}

// reportRoom keeps the coordinator told of whether this voter has room.
func (a *arcState) reportRoom() {
	s, now := &a.shortage, a.host.Elapsed()
	full := a.offer.full || a.offer.outgrown(a.cohort.Arc.Arc) || a.offer.promisedAway(a.cohort.Arc.Arc)
	switch {
	case full && (s.claimedTo != a.coordinator || now-s.claimedAt >= claimEvery):
		s.claimedTo, s.claimedAt = a.coordinator, now
		claim := wire.NoRoom{Cohort: a.cohort.ID, Voter: a.self, Time: wire.TimeOf(a.host.Now())}
		claim.Signature = a.signer.Sign(noRoomClaim(a.trust, claim).Digest)
		a.send(a.coordinator, &wire.Shortage{Cohort: a.cohort.ID, Claims: []wire.NoRoom{claim}})
	case !full && s.claimedTo != wire.Key{}:
		a.send(s.claimedTo, &wire.Shortage{Cohort: a.cohort.ID})
		s.claimedTo = wire.Key{}
	}
}

func (a *arcState) onShortage(from wire.Key, m *wire.Shortage) {
	now := a.host.Elapsed()
	if a.cohort.Seat(from) < 0 || len(m.Claims) > len(a.cohort.Voters) {
		return
	}
	if m.Cramped {
		a.onCramped(from)
		return
	}
	s := &a.shortage
	var sound []heardClaim
	for _, claim := range m.Claims {
		repeated := slices.ContainsFunc(sound, func(c heardClaim) bool { return c.Voter == claim.Voter })
		if !repeated && claim.Cohort == a.cohort.ID && a.cohort.Seat(claim.Voter) >= 0 && a.recent(claim.Time) && a.trust.Holds(noRoomClaim(a.trust, claim)) {
			sound = append(sound, heardClaim{claim, now})
		}
	}
	if len(sound) > a.cohort.Faults() {
		s.allowsUntil = now + allowanceLasts
	}
	if len(m.Claims) <= 1 {
		s.claims = slices.DeleteFunc(s.claims, func(c heardClaim) bool { return c.Voter == from })
		if len(sound) == 1 && sound[0].Voter == from {
			s.claims = append(s.claims, sound[0])
		}
		a.showShortage()
	}
}
