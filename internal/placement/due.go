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
// A change is due Delay after its first cause. If that cause may be older than it looks, Calm after
// the latest is enough, so no loss of a clock costs more than Calm. The change then waits for the
// other causes that had begun by that time, and the next is not due for another Calm. So the second
// change after churn stops falls due when all of it is known, and mends everything.
func (p *Planner) dueAt(t *tenure, s survey, plan *wire.Plan, next wire.Cohort) time.Duration {
	onset, votersChange := t.differs.since, !slices.Equal(next.Voters, t.cohort.Voters)
	for _, member := range t.cohort.Members() {
		dropped := !has(next.Voters, member.ID) && !has(next.Standbys, member.ID)
		if contact := contactIn(plan, member.ID); dropped && (contact != nil && contact.Leaving || p.trust.Revoked(member.ID) || t.seat.Barred(member.ID)) {
			return onset + promptly
		}
	}
	// A change that this voter approved for a coordinator before it has already waited its time.
	if slices.ContainsFunc(t.approved, func(a approval) bool {
		return a.from != p.self && len(a.next) == 1 && a.at < t.coordinatorSince && t.coordinatorSince-a.at < approvalLasts
	}) {
		return onset + promptly
	}
	if p.relievesShortage(t, plan, next) {
		return onset + promptly
	}
	for _, id := range s.absent {
		if t.cohort.Seat(id) >= 0 && !has(next.Voters, id) {
			if s.urgent {
				return onset + p.answerTime(t)/4
			}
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
	calm := min(p.damping.Calm, p.damping.Delay)
	if calm > 0 && (withdrew || votersChange && p.foundLate(t)) {
		due = min(due, t.latestCause(p.host.Elapsed())+calm)
	}
	if votersChange {
		due = max(due, t.began+calm)
	}
	if !p.damping.Gather {
		return due
	}
	return p.gatheredAt(t, max(due, t.differs.since))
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
func (p *Planner) gatheredAt(t *tenure, due time.Duration) time.Duration {
	now, until := p.host.Elapsed(), due
	for _, id := range t.announced {
		if since := t.absent[id]; t.cohort.Seat(id) >= 0 && since <= due {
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
