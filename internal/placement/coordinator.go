package placement

import (
	"slices"
	"time"
)

// patience is how long a voter leaves a difference to the coordinator before it invites the peer
// itself, and then how long it lets that peer stay ready and unseated before it complains.
const patience = 100 * time.Second

// demotion is how often, and when last, a voter lost the coordinator's role to a farther one.
type demotion struct {
	times int
	at    time.Duration
}

// followCoordinator reports whether the role has moved.
func (p *Planner) followCoordinator(t *tenure) bool {
	now, old := p.host.Elapsed(), t.coordinator
	if t.coordinator = t.seat.Coordinator(); t.coordinator == old {
		return false
	}
	t.coordinatorSince, t.poll, t.polls, t.nextPoll = now, nil, 0, 0
	if seat := t.cohort.Seat(old); seat >= 0 && seat < t.cohort.Seat(t.coordinator) {
		past := t.demotions[old]
		if now-past.at > 6*time.Hour {
			past.times = 0
		}
		put(&t.demotions, old, demotion{times: past.times + 1, at: now})
	}
	p.Changed()
	return true
}

// showBarred passes on the evidence against nearby peers, which would be invited by whoever lacks it.
// The coordinator is shown it, and at the start of an epoch so are the voters that are new to this one.
func (p *Planner) showBarred(t *tenure, begins bool) {
	around := p.overlay.Around(t.cohort.Arc.Centre())
	for _, peer := range around[:min(len(around), 2*len(t.cohort.Members()))] {
		if !t.seat.Barred(peer.ID) {
			continue
		}
		for _, voter := range t.cohort.Voters {
			known := slices.ContainsFunc(p.tenures, func(old *tenure) bool {
				return old.cohort.Arc.Covers(t.cohort.Arc.Arc) && old.cohort.Seat(voter.ID) >= 0
			})
			if voter.ID == t.coordinator || begins && (!known || t.coordinator == p.self) {
				t.seat.Expose(peer.ID, voter.ID)
			}
		}
	}
}

// passBack hands the coordinator's role to the nearest voter that has been well for long enough,
// and reports whether it has.
func (p *Planner) passBack(t *tenure) bool {
	now := p.host.Elapsed()
	for _, voter := range t.cohort.Voters[:t.cohort.Seat(p.self)] {
		past := t.demotions[voter.ID]
		wait := doubled(p.damping.PassBack, past.times-1, time.Hour)
		contact := p.contactOf(voter.ID)
		if !voter.Public || contact == nil || contact.Leaving || p.trust.Revoked(voter.ID) || p.overlay.Down(voter.ID) || t.seat.Shuns(voter.ID) ||
			p.overlay.UpFor(voter.ID) < p.damping.PassBack || now-max(past.at, t.coordinatorSince) < wait {
			continue
		}
		c := t.prospect(voter, now)
		if c.isReady(now) && now >= t.nextPoll {
			put(&t.demotions, voter.ID, demotion{times: past.times, at: now}) // if it does not take it, wait again
			t.seat.PassTo(voter.ID)
			return true
		}
		if now >= c.excusedUntil {
			p.ask(t, c)
			return false
		}
	}
	return false
}

// oversee is a voter's slow round of one arc. It keeps the clocks that it would need as the
// coordinator, and does not let the coordinator keep a nearer peer out by never inviting it.
func (p *Planner) oversee(t *tenure) {
	now := p.host.Elapsed()
	s := p.survey(t)
	// This voter does not watch the others closely, and one that it missed may be back.
	if slices.ContainsFunc(t.prospects, func(c *prospect) bool { return c.wanted.on && now-c.wanted.since >= patience/2 }) {
		for _, id := range s.absent {
			p.overlay.Probe(id, func(bool) {})
		}
	}
	for _, member := range t.cohort.Members() {
		t.seat.Expose(member.ID, t.coordinator) // it may have joined after the evidence went round
	}
	neglected := p.overlay.DownFor(t.coordinator) > settlingIn
	chase := !p.restrained && !p.overlay.Down(t.coordinator)
	for _, c := range slices.Clone(t.prospects) {
		if !chase || !c.wanted.on || now-c.wanted.since < patience {
			continue
		}
		if c.ready != nil && now-c.heard < 2*idleTick {
			p.send(t.coordinator, c.ready)
			neglected = neglected || now-max(c.wanted.since+patience, c.lastSeenCopying, t.coordinatorSince) > patience
		}
		p.ask(t, c)
	}
	if neglected {
		t.seat.Complain()
	}
}
