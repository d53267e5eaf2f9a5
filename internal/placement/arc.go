package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// arcState is a holder's part in changing one arc's cohort. It outlasts epochs, so neither a
// failover nor a handoff starts a watch again.
type arcState struct {
	*env
	seat    Seat
	cohort  *lineage.Proved
	members []wire.Member
	votes   bool
	// wantedRules are the cohort's, or newer ones that all of its voters had at the last look.
	wantedRules uint32
	// nextLook is when look is due, and fetched when keepUp last acted.
	nextLook, fetched time.Duration

	watches []*watch
	pins    pins
	// cutOff means that no super-majority answers, and heardCohortSince is when one last did not.
	cutOff           bool
	heardCohortSince time.Duration
	// shared is the doubts that the other voters were last told, at sharedAt.
	shared   []wire.Doubt
	sharedAt time.Duration
	// vacancy times a voter's being in doubt, and unfilled there being nobody ready to take its seat.
	vacancy, unfilled spell
	// untaken times there being a lost voter whose seat no peer is even on its way to.
	untaken spell
	// successors are the peers that are due a vote, while a seat waits for them, or else one for an arc that has lost every standby. Their copies go first.
	successors []wire.Member
	// starved times there being too few willing peers, of those that this voter knows, to keep the floor or the
	// seats for peers that accept connections. scarce means that an unwilling voter keeps one of those.
	starved spell
	scarce  bool
	// spurned times there being too few for the floor, though there are other peers.
	spurned spell
	// outgrown times the arc's being too large for its settings or its peers.
	outgrown spell
	// oversized times the arc's being due a split, and splitting its seeming so.
	oversized, splitting spell
	wait                 wait
	window               window
	rollCall             rollCall
	// vacant means that a voter is due to lose its seat.
	vacant bool
	losses []loss
	// mostVoters is the most that this peer has known the arc to have, and hadStandbys whether it has known it to have any of those.
	mostVoters  int
	hadStandbys bool
	// replacing lists the voters that this one has reported a successor for in this epoch, and spared those
	// that the last ending left seated in spite of that.
	replacing, spared []wire.Key
	// reporting times this voter's having a change to report, which it last did at reported.
	reporting spell
	reported  time.Duration
	// polls are those that the next look answers. answered is when it last answered one.
	polls    []poll
	answered time.Duration

	coordinator      wire.Key
	coordinatorSince time.Duration
	docket           docket
	shortage         shortage
}

// succeed begins the state of a new cohort from its predecessor's, if this peer held that.
func succeed(e *env, old *arcState, cohort *lineage.Proved) *arcState {
	now, a := e.host.Elapsed(), &arcState{env: e, cohort: cohort, members: cohort.Members(), votes: cohort.Seat(e.self) >= 0, answered: never}
	a.mostVoters, a.hadStandbys = len(cohort.Voters), len(cohort.Standbys) > 0
	if old == nil {
		a.wait.stirred, a.window = now, window{churned: never, lastTwo: [2]time.Duration{never, never}}
		a.wait.begin(now, cohort.Epoch > 0)
		return a
	}
	a.coordinator, a.coordinatorSince = old.coordinator, old.coordinatorSince
	a.wait, a.cutOff, a.heardCohortSince = old.wait, old.cutOff, old.heardCohortSince
	newVoters := !slices.Equal(nearestFirst(cohort.Arc.Arc, old.cohort.Voters), cohort.Voters)
	a.wait.begin(now, newVoters)
	a.spared = slices.DeleteFunc(slices.Clone(old.replacing), func(id wire.Key) bool { return cohort.Seat(id) < 0 })
	a.docket.evaded = old.docket.evaded || slices.ContainsFunc(a.spared, func(id wire.Key) bool { return slices.Contains(old.spared, id) })
	a.starved, a.losses = old.starved, slices.Clone(old.losses)
	if old.cohort.Arc == cohort.Arc {
		a.spurned, a.outgrown = old.spurned, old.outgrown
	}
	a.mostVoters, a.hadStandbys = max(a.mostVoters, old.mostVoters), a.hadStandbys || old.hadStandbys
	a.window = old.windowAfter(cohort, newVoters)
	for _, w := range old.watches {
		// A peer that has lost its place has let its copy go, and an answer about a whole arc says nothing of a half.
		w := new(*w) // each half of a split has its own
		w.invited.on = w.invited.on && a.votes
		w.height = max(w.height, cohort.Start.Height) // the archive has the rest
		w.named.on = w.named.on && !newVoters
		if old.cohort.Arc != cohort.Arc || old.cohort.Has(w.ID) && !cohort.Has(w.ID) {
			w.stance, w.invited, w.enlisted = wire.StanceSilent, spell{}, false
		}
		w.doubted = w.doubted || w.copyless && cohort.Seat(w.ID) < 0 // it answers once it has no seat
		a.watches = append(a.watches, w)
	}
	return a
}

// look is one round of the voter's work. It says how soon to look again.
func (a *arcState) look() time.Duration {
	now := a.host.Elapsed()
	a.wantedRules = max(a.cohort.Rules, a.commonRules(a.cohort.Voters))
	if !a.votes {
		a.doubtMembers() // so that it has seen an absence for itself, if it gets a vote meanwhile
		return a.askWatched(now)
	}
	split := a.oversized.note(a.shouldSplit(), now, splitAfter)
	v := a.survey()
	differs := !sameChoice(v.next, a.cohort.Cohort.Cohort)
	due := a.viable(v, a.wait.over(a.damping, v, differs, now))
	split = split && !v.danger
	if !due {
		v.report = wire.SeatReport{Rules: a.commonRules(a.members)} // a split or newer rules move no seat, and need no wait
	}
	v.report.Split = split
	a.noteNamed(v.report)
	if due {
		a.replacing = slices.DeleteFunc(slices.Clone(v.unfit), func(id wire.Key) bool { return has(v.next.Voters, id) })
	}
	overdue := a.tell(v.report, (due || split || v.report.Rules > a.cohort.Rules) && !a.cutOff)
	unsettled := differs || v.inGrace || v.expecting
	next := a.askWatched(now)
	if a.seat.Leading() || overdue && a.cohort.MayCoordinate(a.self) || slices.ContainsFunc(a.watches, a.overlooked) {
		a.shareDoubts(unsettled)
	}
	busy := a.tendDocket(len(a.cohort.Voters) - len(v.unfit))
	switch {
	case busy || v.pending || v.inGrace || (a.reporting.on || a.oversized.on || differs) && a.reporting.length(now) < a.damping.MaxWait:
		return min(next, busyTick)
	case a.reporting.on || unsettled || a.seat.Coordinator() == a.self:
		return min(next, leadingTick)
	}
	return next
}

// keepUp has an invited peer fetch what it lacks. Nobody feeds a learner, and a lying coordinator
// may not feed a standby.
func (a *arcState) keepUp(m *wire.Invite) {
	now, height := a.host.Elapsed(), a.seat.Base().Height
	if a.cohort.Has(a.self) {
		height += freshBlocks / 2
	}
	if !a.votes && m.Height&^wire.Pleads > height && now-a.fetched >= reportGap {
		a.fetched = now
		a.seat.CatchUp()
	}
}

func (a *arcState) lookSoon() {
	a.nextLook = min(a.nextLook, a.host.Elapsed()+promptTick)
	a.alarm.Within(promptTick)
}

// tell answers the polls, and sends the coordinator the report as a hint. Once that has had its time, the hint
// goes to all that could coordinate, any of which can then prove that a change is owed. It says whether that is so.
func (a *arcState) tell(report wire.SeatReport, worthTelling bool) (overdue bool) {
	now := a.host.Elapsed()
	overdue = a.reporting.note(worthTelling, now, reportsOverdue)
	if !worthTelling {
		report = wire.SeatReport{}
	}
	for _, p := range a.polls {
		a.send(p.asker, a.signed(report, p.time))
		a.answered = now
	}
	a.polls = nil
	if !worthTelling || now-a.reported < busyTick {
		return overdue
	}
	a.reported = now
	hint := a.signed(report, a.ringTime())
	for _, id := range a.cohort.Coordinators() {
		if overdue || id == a.seat.Coordinator() {
			a.send(id, hint)
		}
	}
	return overdue
}

func (a *arcState) signed(report wire.SeatReport, at wire.Time) *wire.SeatReport {
	report.Cohort, report.Voter, report.Time = a.cohort.ID, a.self, at
	report.Signature = a.signer.Sign(reportClaim(a.trust, report).Digest)
	return &report
}

// ringTime is the time that the next block would have.
func (a *arcState) ringTime() wire.Time { return max(wire.TimeOf(a.host.Now()), a.seat.Base().Time) }

func (a *arcState) votesInPublic(id wire.Key) bool {
	seat := a.cohort.Seat(id)
	return seat >= 0 && a.cohort.Voters[seat].Public
}

func (a *arcState) tellVoters(m wire.Message) {
	for _, voter := range a.cohort.Voters {
		a.send(voter.ID, m)
	}
}

// followCoordinator reports whether the role has moved.
func (a *arcState) followCoordinator() bool {
	if a.coordinator == a.seat.Coordinator() {
		return false
	}
	a.docket.evaded, a.spared = false, nil
	a.coordinator, a.coordinatorSince, a.shared, a.reported = a.seat.Coordinator(), a.host.Elapsed(), nil, 0
	return true
}

// showBarred passes on the evidence against nearby peers, which would be invited by whoever lacks it.
func (a *arcState) showBarred() {
	to := a.cohort.Voters
	around := a.overlay.Around(a.cohort.Arc.Centre())
	for _, peer := range around[:min(len(around), maxSightings(a.settings()))] {
		for i := 0; i < len(to) && a.seat.Barred(peer.ID); i++ {
			a.seat.Expose(peer.ID, to[i].ID)
		}
	}
}
