package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// promptly is how long the handover of a leaving peer waits, so that standbys can answer.
	promptly = 2 * time.Second
	// standInTime is enough for a standby to answer, or for a stranger to copy a small arc.
	standInTime = 6 * time.Second
	// firstLook is enough for a coordinator to notice what its overlay knows.
	firstLook = 6 * time.Second
	// copyAllowance is how much of a join's copy counts towards its delay.
	copyAllowance = 10 * time.Second
)

// dueAt is when to make a change.
//
// Voters change at most twice after churn stops, because the second change comes Calm after the
// first, when all of the churn is known, and then waits for every cause to run its course. A change
// may skip those waits only if a member has dropped out since the voters last changed: churn had
// not stopped then, so this is the first.
func (p *Planner) dueAt(t *tenure, s survey, plan *wire.Plan, next wire.Cohort) time.Duration {
	votersChange := !slices.Equal(next.Voters, t.cohort.Voters)
	due, hurried := p.hurriedAt(t, s, plan, next)
	switch {
	case !hurried:
		due = p.dampedAt(t, s, plan, next)
	case !votersChange || !t.spent:
		return due
	default:
		due = max(due, t.seated+p.calm())
	}
	if !p.damping.Gather {
		return due
	}
	return p.gatheredAt(t, s, max(due, t.differs.since))
}

func (p *Planner) calm() time.Duration { return min(p.damping.Calm, p.damping.Delay) }

// hurriedAt is when to make a change that should not wait for Delay, if this is one.
func (p *Planner) hurriedAt(t *tenure, s survey, plan *wire.Plan, next wire.Cohort) (due time.Duration, hurried bool) {
	if p.risksLastCoordinator(t, next) {
		return 0, false
	}
	retires := slices.ContainsFunc(t.cohort.Members(), func(m wire.Member) bool {
		dropped, contact := !has(next.Voters, m.ID) && !has(next.Standbys, m.ID), contactIn(plan, m.ID)
		return dropped && (contact != nil && contact.Leaving || p.trust.Revoked(m.ID) || t.seat.Barred(m.ID))
	})
	// A change that this voter approved for a coordinator before it has already waited its time.
	inherited := slices.ContainsFunc(t.approved, func(a approval) bool {
		return a.from != p.self && len(a.next) == 1 && a.at < t.coordinatorSince && t.coordinatorSince-a.at < approvalLasts
	})
	if retires || inherited || p.relievesShortage(t, plan, next) {
		return t.differs.since + promptly, true
	}
	rescues := s.urgent && slices.ContainsFunc(s.absent, func(id wire.Key) bool { return t.cohort.Seat(id) >= 0 && !has(next.Voters, id) })
	return t.differs.since + p.answerTime(t)/4, rescues
}

// risksLastCoordinator reports whether a change cuts the live voters that accept connections to very
// few, while another such member may yet come back. With none, the rest could never reach each other.
func (p *Planner) risksLastCoordinator(t *tenure, next wire.Cohort) bool {
	away := func(m wire.Member) bool { return m.Public && p.overlay.Down(m.ID) }
	live := func(voters []wire.Member) int { return countPublic(slices.DeleteFunc(slices.Clone(voters), away)) }
	left := live(next.Voters)
	return left <= t.cohort.Faults()/2 && left < live(t.cohort.Voters) && slices.ContainsFunc(t.cohort.Members(), away)
}

// dampedAt is Delay after a change's first cause. If that cause may be older than it looks, Calm
// after the latest is enough, so no loss of a clock costs more than Calm.
func (p *Planner) dampedAt(t *tenure, s survey, plan *wire.Plan, next wire.Cohort) time.Duration {
	onset, votersChange := t.differs.since, !slices.Equal(next.Voters, t.cohort.Voters)
	for _, id := range s.absent {
		if t.cohort.Seat(id) >= 0 && !has(next.Voters, id) {
			onset = min(onset, t.absent[id])
		} else if votersChange && t.differs.since-t.absent[id] <= p.damping.Grace+standInTime {
			onset = min(onset, t.absent[id]) // a stranger was asked only once this standby's absence had lasted
		}
	}
	for _, c := range t.prospects {
		if c.toVote.on && has(next.Voters, c.ID) {
			onset = min(onset, max(c.toVote.since, c.lastSeenCopying-copyAllowance))
		}
	}
	due := onset + p.damping.Delay
	if votersChange && (t.justSplit || len(next.Voters) > len(t.cohort.Voters)) {
		due = onset + min(p.damping.GrowthDelay, p.damping.Delay)
	}
	// A standby that withdraws its offer is short of room, and may vote in other arcs.
	withdrew := slices.ContainsFunc(t.cohort.Standbys, func(m wire.Member) bool {
		contact := contactIn(plan, m.ID)
		return contact != nil && !eligible(contact, t.cohort.Cohort)
	})
	calm := p.calm()
	if calm > 0 && (withdrew || votersChange && p.foundLate(t)) {
		due = min(due, t.latestCause(p.host.Elapsed())+calm)
	}
	if votersChange {
		due = max(due, t.began+calm)
	}
	return due
}

// foundLate reports whether the coordinator did not see the difference begin: a cut has just healed,
// it found the difference on taking office, or the peer that is due a vote has long been up.
func (p *Planner) foundLate(t *tenure) bool {
	now, watching := p.host.Elapsed(), max(t.coordinatorSince, t.began)+firstLook
	return p.restrained && !p.wideLoss.on || t.differs.since <= watching || slices.ContainsFunc(t.prospects, func(c *prospect) bool {
		return c.toVote.on && (c.toVote.since <= watching || now-p.overlay.UpFor(c.ID) < c.toVote.since-firstLook)
	})
}

// latestCause is when a peer last became due a vote, or was last seen copying for one.
func (t *tenure) latestCause(now time.Duration) time.Duration {
	latest := t.differs.since
	for _, c := range t.prospects {
		if c.toVote.on && now >= c.excusedUntil {
			latest = max(latest, c.toVote.since, c.lastSeenCopying)
		}
	}
	return latest
}

// gatheredAt is when the causes that had begun by due will have run their course.
func (p *Planner) gatheredAt(t *tenure, s survey, due time.Duration) time.Duration {
	now, until := p.host.Elapsed(), due
	for _, id := range s.graced {
		if since := t.absent[id]; since <= due {
			until = max(until, since+p.damping.Grace)
		}
	}
	for _, c := range t.prospects {
		switch {
		case !c.toVote.on || c.isReady(now) || now < c.excusedUntil:
		case c.toVote.since <= due:
			until = max(until, c.toVote.since+p.damping.Grace)
		case c.toVote.since <= due+p.damping.Grace+busyTick:
			until = max(until, c.toVote.since+standInTime) // it was asked only once an absence had lasted
		}
	}
	return until
}
