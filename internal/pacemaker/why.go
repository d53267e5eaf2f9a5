package pacemaker

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/spent"
)

// noteEnd tells why the present term is ending, if this voter had a part in that.
func (p *Pacemaker) noteEnd(next uint64) {
	if why := p.whyEnded(next); why != "" && p.Seat >= 0 {
		p.Spent.Changed(p.Cohort.Epoch, next, why)
	}
}

func (p *Pacemaker) whyEnded(next uint64) string {
	high, own := p.Voter.High(), p.Coordinator() == p.Self
	switch {
	case own && !p.Leads():
		return "the coordinator had restarted"
	case own && p.transfer.why == forTime:
		return "the coordinator was starved"
	case own && p.transfer.why == forUplink:
		return "the coordinator had asked for a better uplink"
	case own && p.transfer.askedAt > 0:
		return "the coordinator had offered its role to a nearer voter"
	case p.attempts == 0 && p.Cohort.Coordinator(next) != p.Self:
		return ""
	case p.attempts == 0 && p.passedTo > 0:
		return "the coordinator passed its role on"
	case p.attempts == 0:
		return "other voters asked for it"
	case p.Down(p.Coordinator()):
		return spent.WhyDown
	case p.silence.unanswered:
		return spent.WhySilent
	case p.distrust && p.endOwed:
		return "a handoff was overdue"
	case p.distrust:
		return "a block was refused"
	case high == nil || high.Vote.Round.Term < p.term:
		return "the term certified no block"
	case p.crawling() || p.swinging():
		return "the coordinator was slow, or its clock swung"
	}
	return "a request or a commit was overdue, or the coordinator was shunned"
}

// Rate is the best guess at the bytes a second that the uplink carries, or 0. A pacer that has met no queue guesses too high.
func (u *Uplink) Rate() float64 {
	if u.Line == nil || u.Line.LacksUDP() {
		return u.rate
	}
	return min(cmp.Or(u.rate, u.Line.Pace()), u.Line.Pace())
}

// Wait is how long a message would wait for the uplink: for the pacer, and then in the modem.
func (u *Uplink) Wait() time.Duration {
	if u.Line == nil {
		return 0
	}
	return u.Line.Backlog() + u.Line.Queueing()
}

// Loss is as in host.Line.
func (u *Uplink) Loss() float64 {
	if u.Line == nil {
		return 0
	}
	return u.Line.Loss()
}
