package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A voter repeats its report after a time that grows from reportGap to maxReportGap. One that
	// is neither repeated nor withdrawn lapses after reportLasts, and a proof after proofLasts.
	reportGap    = 2 * time.Second
	maxReportGap = 20 * time.Second
	reportLasts  = maxReportGap + 2*reportGap
	proofLasts   = 3 * reportGap
	// gatherTime lets the last voters' reports come in, so that one change makes use of them all.
	gatherTime = time.Second
	// reportsOverdue is how long a coordinator has to make a change, before voters go round it.
	// It has as long again once they hold proof that the change is owed.
	reportsOverdue = 5 * time.Second
)

// docket is the reports that a voter holds for one epoch.
type docket struct {
	// reports has each voter's latest.
	reports []heardReport
	// decidable times their making a change, which this voter last acted on at acted.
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

func (a *arcState) onReport(from wire.Key, m *wire.SeatReport) {
	d := &a.docket
	if !a.votes || from != m.Voter || checkReports(a.trust, a.cohort.Cohort, []wire.SeatReport{*m}, a.checkTime()) != nil {
		return
	}
	d.reports = slices.DeleteFunc(d.reports, func(r heardReport) bool { return r.Voter == from })
	d.reports = append(d.reports, heardReport{*m, a.host.Elapsed()})
	if len(d.reports) >= a.cohort.Quorum() && a.host.Elapsed()-d.acted >= reportGap {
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

// tendDocket makes the change that the reports decide, or holds the coordinator to it. It reports
// whether there is one.
func (a *arcState) tendDocket(fitVoters int) bool {
	d, now := &a.docket, a.host.Elapsed()
	d.reports = slices.DeleteFunc(d.reports, func(r heardReport) bool { return now-r.at > reportLasts })
	reports := make([]wire.SeatReport, len(d.reports))
	for i := range d.reports {
		reports[i] = d.reports[i].SeatReport
	}
	next := Decide(a.settings(), a.cohort.Cohort, reports)
	gathered := d.decidable.note(next != nil, now, gatherTime) || next != nil && len(reports) >= fitVoters
	d.owed.note(d.owed.on && now-d.proved < proofLasts, now, 0)
	if next == nil && d.owed.on {
		reports, gathered = d.proof.Reports, true
	}
	switch {
	case !gathered || now-d.acted < reportGap:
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
