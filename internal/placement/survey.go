package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// settlingIn is how long a new coordinator takes to find out for itself who is absent.
	settlingIn = 15 * time.Second
	// vouchedFor is how long a member counts as present after voters say that they can reach it.
	vouchedFor = 2 * time.Minute
)

// survey is one voter's view of an arc at one moment.
type survey struct {
	// absent are the members that have been away for long enough to lose a seat.
	absent []wire.Key
	// graced are the members that are down, and keep a vote or their claim to one until Grace is over.
	graced []wire.Key
	// urgent means that too many voters are down to wait for any of them.
	urgent bool
	// thin means that the arc is within one holder of losing its super-majority.
	thin bool
	// exploring means that the peers near the arc are not known yet, so no stranger is wanted.
	exploring bool
}

// survey compares the cohort with the ideal, and notes the peers that it lacks as prospects.
func (p *Planner) survey(t *tenure) survey {
	now, settings := p.host.Elapsed(), p.settings()
	down := p.noteAbsences(t)
	s := survey{urgent: p.urgent(t, down)}
	s.thin = len(down) > 0 && len(t.cohort.Voters)+len(t.cohort.Standbys)-len(down) <= t.cohort.Quorum()+1
	var awaited []wire.Member
	present := make([]wire.Member, 0, 2*(len(t.cohort.Voters)+len(t.cohort.Standbys)))
	for _, member := range t.cohort.Members() {
		away := now - t.absent[member.ID]
		isDown := slices.Contains(down, member.ID)
		if isDown {
			t.noteDropout(member.ID, t.absent[member.ID])
		}
		gone := isDown && (s.urgent || away >= p.damping.Grace)
		if gone {
			s.absent = append(s.absent, member.ID)
		}
		switch peer, known := p.overlay.Peer(member.ID); {
		case p.trust.Revoked(member.ID), t.seat.Barred(member.ID), known && !t.suits(peer.Member, peer.Reach, peer.Leaving, peer.Rules):
			t.noteDropout(member.ID, now)
		case !gone:
			present = append(present, member)
		case p.awaits(t, member.ID):
			awaited = append(awaited, member)
		}
	}
	// Growth can leave an arc far from its coordinator, whose few contacts there are not the nearest.
	s.exploring = t.seat.Leading() && !p.explore(t)
	if !s.exploring {
		present = append(present, p.strangers(t, func(id wire.Key) bool { return !t.cohort.Has(id) && !t.excuses(id, now) })...)
	}

	// Awaited members keep their places in this count, so only true newcomers are asked to copy.
	voters, standbys := Ideal(settings, t.cohort.Arc.Arc, slices.Concat(present, awaited))
	wanted := slices.Concat(voters, standbys)
	// A peer that declined will probably do so again. If it were due a vote each time it is asked,
	// it would restart the wait for a change.
	if len(awaited) > 0 || slices.ContainsFunc(voters, t.declinedBy) {
		voters, _ = Ideal(settings, t.cohort.Arc.Arc, slices.DeleteFunc(present, t.declinedBy))
	}
	if len(awaited) > 0 {
		// Strangers are not hurried in: it takes a while to tell a few failures from a cut.
		lasting := slices.ContainsFunc(awaited, func(m wire.Member) bool { return now-t.absent[m.ID] >= p.damping.Grace })
		fewPublic := countPublic(slices.DeleteFunc(slices.Clone(voters), func(m wire.Member) bool { return !t.cohort.Has(m.ID) })) <= t.cohort.Faults()
		for _, voter := range voters {
			if s.thin || lasting && (!p.restrained || p.joinedSinceLoss(voter.ID) || voter.Public && fewPublic) {
				wanted = append(wanted, voter)
			}
		}
	}
	for _, id := range down {
		if !slices.Contains(s.absent, id) && (t.cohort.Seat(id) >= 0 || has(voters, id)) {
			s.graced = append(s.graced, id)
		}
	}
	if t.votersAmong(down) > t.cohort.Faults() {
		wanted = nil // no handoff can commit, so a copy would be wasted
	}
	p.noteProspects(t, wanted, voters, down, now)
	newlyDue := slices.ContainsFunc(t.prospects, func(c *prospect) bool { return c.toVote == spell{on: true, since: now} })
	if t.seat.Leading() && (newlyDue || !slices.Equal(down, t.announced)) {
		if len(down) < len(t.announced) {
			p.retrySoon(t)
		}
		t.announced = down
		p.tellVoters(t, &wire.Absences{Cohort: t.cohort.ID, Absent: down})
	}
	return s
}

// explore reports whether enough of the peers near the arc are known to fill its cohort.
func (p *Planner) explore(t *tenure) bool {
	settings := p.settings()
	return p.overlay.Explore(t.cohort.Arc.Centre(), int(settings.Voters)+int(settings.Standbys))
}

func (t *tenure) votersAmong(ids []wire.Key) (voters int) {
	for _, voter := range t.cohort.Voters {
		if slices.Contains(ids, voter.ID) {
			voters++
		}
	}
	return voters
}

func (t *tenure) suits(peer wire.Member, reach float64, leaving bool, rules uint32) bool {
	return !leaving && rules >= t.cohort.Rules && Covers(peer.Position, reach, t.cohort.Arc.Arc)
}

// strangers lists the nearest eligible live peers that pass a test: enough to fill a cohort, and
// to fill twice the seats that need a peer that accepts connections.
func (p *Planner) strangers(t *tenure, include func(wire.Key) bool) (found []wire.Member) {
	settings, public := p.settings(), 0
	found = make([]wire.Member, 0, int(settings.Voters)+int(settings.Standbys))
	for _, peer := range p.overlay.Around(t.cohort.Arc.Centre()) {
		enough := len(found) >= int(settings.Voters)+int(settings.Standbys)
		if enough && public >= 2*(faults(int(settings.Voters))+1) {
			break
		}
		if (!enough || peer.Public) && peer.Live && t.suits(peer.Member, peer.Reach, peer.Leaving, peer.Rules) &&
			include(peer.ID) && !p.trust.Revoked(peer.ID) && !t.seat.Barred(peer.ID) {
			found = append(found, peer.Member)
			if peer.Public {
				public++
			}
		}
	}
	return found
}

// joinedSinceLoss tells a ring whose peers are being replaced from one that has been cut.
func (p *Planner) joinedSinceLoss(id wire.Key) bool {
	return p.wideLoss.on && p.overlay.UpFor(id) < p.host.Elapsed()-p.wideLoss.since
}

// awaits reports whether an absent member is still expected back with its copy.
func (p *Planner) awaits(t *tenure, id wire.Key) bool {
	return p.restrained || p.host.Elapsed()-t.absent[id] < p.damping.StandbyGrace
}

// noteAbsences brings the members' clocks up to date, and lists those that are down.
func (p *Planner) noteAbsences(t *tenure) (down []wire.Key) {
	now, leading := p.host.Elapsed(), t.seat.Leading()
	for _, member := range t.cohort.Members() {
		id := member.ID
		since, noted := t.absent[id]
		if !p.overlay.Down(id) {
			delete(t.vouched, id) // what voters said of one absence must not hide the next
		}
		vouchedAt, vouched := t.vouched[id]
		switch isDown := id != p.self && p.overlay.Down(id) && (!vouched || now-vouchedAt > vouchedFor); {
		case isDown:
			if !noted {
				put(&t.absent, id, now-p.overlay.DownFor(id))
			}
			down = append(down, id)
		case noted && !leading && !slices.Contains(t.announced, id):
			delete(t.absent, id)
		case noted && leading && (now-t.coordinatorSince > settlingIn || since > t.coordinatorSince):
			delete(t.absent, id)
			t.prospect(member, now).returning = true
		}
	}
	return down
}

// onAbsences starts and stops clocks on the coordinator's word. They count only once this peer
// finds the member down too, and the coordinator cannot backdate them.
func (p *Planner) onAbsences(from wire.Key, m *wire.Absences) {
	t := p.tenureOf(m.Cohort)
	if t == nil || from != t.coordinator || from == p.self {
		return
	}
	t.announced = m.Absent
	t.nextSurvey = min(t.nextSurvey, p.host.Elapsed()+busyTick) // to start this voter's clocks for newcomers too
	p.alarm.Within(busyTick)
	for _, member := range t.cohort.Members() {
		switch _, noted := t.absent[member.ID]; {
		case slices.Contains(m.Absent, member.ID):
			if !noted {
				put(&t.absent, member.ID, p.host.Elapsed())
			}
		case !p.overlay.Down(member.ID) || p.host.Elapsed()-t.coordinatorSince > settlingIn:
			delete(t.absent, member.ID)
		}
	}
}

func (p *Planner) urgent(t *tenure, down []wire.Key) bool {
	if p.damping.UrgentShare == 0 {
		return false
	}
	// One voter alone is never urgent, or a restart would change a small cohort.
	limit := max(2, int(math.Round(p.damping.UrgentShare*float64(t.cohort.Faults()))))
	return t.votersAmong(down) >= limit
}
