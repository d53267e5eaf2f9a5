package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A voter acts on reports at most once in reportGap. A report, a poll and a proof each lapse after reportLasts.
	reportGap   = 2 * time.Second
	reportLasts = 3 * reportGap
	// gatherTime lets the last voters' reports come in, so that one change makes use of them all.
	gatherTime = busyTick
	// reportsOverdue is how long a coordinator has to make a change, before voters go round it.
	// It has as long again once they hold proof that the change is owed.
	reportsOverdue = 5 * time.Second
)

// docket is the reports that a voter holds for one epoch. Those that come unasked are hints, and may be out of date.
// When they would make a change it polls the voters, and only the answers make one. So nothing is ever withdrawn.
type docket struct {
	// hints has each voter's latest report.
	hints []heardReport
	// poll names this voter's latest poll, polling times its being open, and answers has what has come of it.
	poll    wire.Time
	polling spell
	answers []wire.SeatReport
	// decidable times the hints' making a change. This voter last acted on one at acted.
	decidable spell
	acted     time.Duration
	// proof is another voter's, which came at proved. owed times there being one.
	proof  *wire.Owed
	proved time.Duration
	owed   spell
	// evaded means that this coordinator has twice running ended an epoch and left the same unfit voter seated.
	// It can do that by leaving reports out, and each new epoch would give it its time again.
	evaded bool
}

type heardReport struct {
	wire.SeatReport
	at time.Duration
}

// poll is another voter's question.
type poll struct {
	asker wire.Key
	time  wire.Time
}

func (a *arcState) onPoll(from wire.Key, m *wire.Poll) {
	if a.votes && a.cohort.Seat(from) >= 0 && m.Time <= a.checkTime() {
		a.polls = append(slices.DeleteFunc(a.polls, func(p poll) bool { return p.asker == from }), poll{from, m.Time})
		a.lookSoon()
	}
}

func (a *arcState) onReport(from wire.Key, m *wire.SeatReport) {
	d := &a.docket
	if !a.votes || from != m.Voter || checkReports(a.trust, a.cohort.Cohort, []wire.SeatReport{*m}, a.checkTime()) != nil {
		return
	}
	d.hints = slices.DeleteFunc(d.hints, func(r heardReport) bool { return r.Voter == from })
	d.hints = append(d.hints, heardReport{*m, a.host.Elapsed()})
	if d.polling.on && m.Time == d.poll {
		d.answers = append(slices.DeleteFunc(d.answers, func(r wire.SeatReport) bool { return r.Voter == from }), *m)
	}
	if len(d.hints) >= a.cohort.Quorum() && a.host.Elapsed()-d.acted >= reportGap {
		a.lookSoon()
	}
}

// checkTime is late enough that a report which is recent then is still so in the block that carries it.
func (a *arcState) checkTime() wire.Time { return a.ringTime().Add(wordLasts / 3) }

func (a *arcState) onOwed(from wire.Key, m *wire.Owed) {
	d, now := &a.docket, a.host.Elapsed()
	if !a.votes || a.cohort.Seat(from) < 0 || d.owed.on && now-d.proved < reportGap {
		return
	}
	// The coordinator is more lenient, so that no proof counts against it that it would not take.
	at := a.checkTime().Add(wordLasts / 3)
	if a.seat.Coordinator() == a.self {
		at = a.checkTime()
	}
	if checkReports(a.trust, a.cohort.Cohort, m.Reports, at) != nil || Decide(a.settings(), a.cohort.Cohort, m.Reports) == nil {
		return
	}
	d.proof, d.proved = m, now
	d.owed.note(true, now, 0)
	if a.seat.Coordinator() != a.self {
		a.send(a.seat.Coordinator(), m)
	}
	a.lookSoon()
}

// pollVoters keeps a poll open while the hints make a change. It returns the answers, once the last have had their time.
func (a *arcState) pollVoters(fitVoters int) []wire.SeatReport {
	d, now := &a.docket, a.host.Elapsed()
	d.hints = slices.DeleteFunc(d.hints, func(r heardReport) bool { return now-r.at > reportLasts })
	hints := make([]wire.SeatReport, len(d.hints))
	for i := range d.hints {
		hints[i] = d.hints[i].SeatReport
	}
	gathered := func(reports []wire.SeatReport, s spell) bool {
		return s.on && len(reports) >= a.cohort.Quorum() && (len(reports) >= fitVoters || s.length(now) >= gatherTime)
	}
	d.decidable.note(Decide(a.settings(), a.cohort.Cohort, hints) != nil, now, 0)
	d.polling.on = d.polling.on && d.polling.length(now) < reportLasts
	switch {
	case now-d.acted < reportGap:
	case gathered(d.answers, d.polling):
		d.polling.on = false
		return d.answers
	case !d.polling.on && gathered(hints, d.decidable):
		d.poll, d.polling, d.answers = a.ringTime(), spell{on: true, since: now}, nil
		a.tellVoters(&wire.Poll{Cohort: a.cohort.ID, Time: d.poll})
	}
	return nil
}

// tendDocket makes the change that the reports decide, or holds the coordinator to it. It reports
// whether there is one.
func (a *arcState) tendDocket(fitVoters int) bool {
	d, now := &a.docket, a.host.Elapsed()
	reports := a.pollVoters(fitVoters)
	next := Decide(a.settings(), a.cohort.Cohort, reports)
	d.owed.note(d.owed.on && now-d.proved < reportLasts, now, 0)
	if next == nil && d.owed.on {
		reports = d.proof.Reports
	}
	switch {
	case next == nil && !d.owed.on || now-d.acted < reportGap:
	case a.seat.Leading():
		d.acted = now
		a.seat.Propose(Decide(a.settings(), a.cohort.Cohort, reports), reports)
	case next != nil:
		d.acted = now
		a.tellVoters(&wire.Owed{Cohort: a.cohort.ID, Reports: reports})
	}
	d.evaded = d.evaded && a.vacant
	a.seat.ExpectEnd(d.owed.on || d.evaded)
	if d.evaded || min(d.owed.length(now), now-a.coordinatorSince) >= reportsOverdue {
		a.seat.Complain()
	}
	return d.decidable.on || d.owed.on || d.evaded
}
