// Package pacemaker decides which term an epoch is in, and so who coordinates. Its clocks decide
// only when a voter complains: nothing here can cause a wrong answer.
//
// A term changes in two steps, both through its next coordinator, because voters that only dial
// out cannot reach each other. More than f complaints, which bind nobody, make a TermEnd. That
// obliges every voter to time out, so no voter ever leaves a term alone.
package pacemaker

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// complaintLife stops stray complaints from adding up over a long term.
	complaintLife = 5 * time.Second
	// passGap bounds how often a coordinator can make voters change term.
	passGap = 200 * time.Millisecond
	// calmAfter is how long a term must last to take back one doubling of the timeout.
	calmAfter    = 10 * time.Second
	maxDoublings = 3
	// termsPerDoubling keeps f bad coordinators in a row from each getting twice the last one's time.
	termsPerDoubling = 2
)

// Blocks is what the pacemaker needs of the fetcher.
type Blocks interface {
	Behind() bool
	ExpectsBlock() bool
	CatchUp()
	Ask(peer wire.Key)
}

// Config ties a Pacemaker to its replica.
type Config struct {
	*roster.Roster
	Blocks  Blocks
	Machine *Machine
	Barred  func(wire.Key) bool
	// Crowded reports whether more blocks are uncommitted than a working coordinator leaves.
	Crowded func() bool
	// Overdue reports whether a request has waited too long, and Inherited whether one that an
	// earlier coordinator left still waits.
	Overdue   func(timeout time.Duration) bool
	Inherited func() bool
	// Entered follows each change of term, and Announced this peer's call for timeouts.
	Entered   func(newCoordinator, complained bool)
	Announced func()
	Moved     func()
	// Deliver is Send, but a message to this peer takes effect at once.
	Deliver func(to wire.Key, m wire.Message)
}

// Pacemaker is one holder's view of an epoch's terms.
type Pacemaker struct {
	Config
	alarm *host.Alarm
	term  uint64
	// opening is nil unless this process took the present term as its coordinator.
	opening *opening
	// began is when this voter entered the term, progressed when it last saw a new certificate,
	// and proposed when it last saw a proposal.
	began, progressed, proposed time.Duration
	// outAt is when it last found the arc without a super-majority, or 0.
	outAt time.Duration
	// distrust is set by a fault of the coordinator's, until a block is certified after all.
	distrust bool
	// endOwed is set while the epoch ought to end, which no other block makes up for.
	endOwed bool
	// attempts counts the rounds of complaints in this term.
	attempts   int
	complained time.Duration
	// backoff counts the recent terms that ended in complaints, which lengthen the timeout.
	backoff int
	// passed is when this voter last followed a pass, and passedTo the highest term that one has named in this term.
	passed   time.Duration
	passedTo uint64
	// grievances is, by seat, the last complaint that asked this voter to take over.
	grievances []grievance

	loopLag   loopLag
	pulse     pulse
	turns     []turn
	lagging   lagging
	silence   silence
	transfer  transfer
	slowLines slowLines
}

type grievance struct {
	*wire.Complaint
	at time.Duration
}

// New begins in the latest term that the voter's promises name.
func New(config Config) *Pacemaker {
	p := &Pacemaker{Config: config}
	p.OwnUplink, p.Spent = p.Machine.Uplink.known, p.Machine.Book.Of(p.Cohort.Arc.Arc)
	p.term = max(p.Voter.Promises().Voted.Term, p.Voter.HighRound().Term, p.Voter.Promised())
	p.alarm = host.NewAlarm(p.Host, p.checkCoordinator)
	p.silence = silence{alarm: host.NewAlarm(p.Host, p.checkSilence), gap: LeastTimeout}
	p.transfer.alarm = host.NewAlarm(p.Host, p.reviewRole)
	p.pulse.alarm = host.NewAlarm(p.Host, p.takePulse)
	return p
}

// Inherit carries on what the last epoch's pacemaker knew.
func (p *Pacemaker) Inherit(last *Pacemaker) {
	p.silence.gap, p.silence.slowest, p.silence.slowestAt = last.silence.gap, last.silence.slowest, last.silence.slowestAt
	p.silence.lossy = last.silence.lossy
}

// Close stops it.
func (p *Pacemaker) Close() {
	p.alarm.Close()
	p.silence.alarm.Close()
	p.transfer.alarm.Close()
	p.pulse.alarm.Close()
	p.opening = nil
}

// Term is the latest that the holder knows of.
func (p *Pacemaker) Term() uint64 { return p.term }

// Coordinator is who coordinates that term.
func (p *Pacemaker) Coordinator() wire.Key { return p.Cohort.Coordinator(p.term) }

// Enter moves to a term that a certificate or a proposal has shown to be real.
func (p *Pacemaker) Enter(term uint64) {
	now, before, complained := p.Host.Elapsed(), p.Coordinator(), p.attempts > 0
	if term > p.term {
		p.noteEnd(term)
		p.scoreTerm(term)
	}
	p.backoff = p.backoffAt(now)
	if complained {
		p.backoff = min(p.backoff+1, maxDoublings*termsPerDoubling+1)
	}
	if p.silence.unanswered {
		p.silence.deposed, p.silence.deposedAt = before, p.silence.asked
	}
	p.term, p.began, p.attempts, p.distrust, p.opening = term, now, 0, false, nil
	p.silence.restart(now)
	p.passedTo, p.pulse.excess = 0, 0
	p.turns, p.transfer = nil, transfer{alarm: p.transfer.alarm}
	if p.Coordinator() == p.Self && p.Seat >= 0 && term == p.Voter.Promised() {
		// An epoch's first term needs no timeouts.
		p.opening = &opening{open: term == 0, highs: make([]wire.Round, len(p.Cohort.Voters))}
		p.transfer.alarm.Within(0)
	}
	p.Entered(before != p.Coordinator(), complained)
	p.alarm.Within(0)
	p.Moved()
}

func (p *Pacemaker) complain(term uint64) { p.Send(p.Cohort.Coordinator(term), p.Voter.Complain(term)) }

// PassTo asks the voters to make one of them coordinator. The present one carries on until
// they do.
func (p *Pacemaker) PassTo(voter wire.Key) {
	if p.Coordinator() != p.Self || !slices.Contains(p.Cohort.Coordinators(), voter) {
		return
	}
	term := p.term + 1
	for p.Cohort.Coordinator(term) != voter {
		term++
	}
	p.Broadcast(&wire.Pass{Cohort: p.Cohort.ID, Term: term}, 0)
	p.complain(term)
}

// OnPass follows a coordinator's wish, unless there is cause not to.
func (p *Pacemaker) OnPass(from wire.Key, pass *wire.Pass) {
	now := p.Host.Elapsed()
	switch {
	case pass.Term <= p.term || from != p.Coordinator() || pass.Term > p.term+uint64(len(p.Cohort.Coordinators())):
		p.SendNews(from)
		p.Blocks.Ask(from)
	case p.endOwed && !p.Down(from):
	// A pass may be a way to keep the role among liars.
	case p.Cohort.Coordinator(pass.Term) != from && (p.shuns(p.Cohort.Coordinator(pass.Term)) || p.Inherited()):
	// The complaints that it earns can be kept, and used to take the role back from any successor.
	case p.failing(from) && p.failing(p.Cohort.Coordinator(pass.Term)):
	case p.Crowded():
		p.Complain()
	// A coordinator under complaint must not escape by choosing who comes next.
	case (p.attempts == 0 || p.Down(from)) && (p.passed == 0 || now-p.passed >= passGap):
		p.passed, p.passedTo = now, max(p.passedTo, pass.Term)
		p.complain(pass.Term)
	}
}

// OnComplaint ends the term once more than f voters have asked this one to take over.
func (p *Pacemaker) OnComplaint(from wire.Key, seat int, complaint *wire.Complaint) {
	term, now := complaint.Term, p.Host.Elapsed()
	if term <= p.term {
		p.SendNews(from)
		return
	}
	digest := p.Voter.ComplaintDigest(term)
	if p.Cohort.Coordinator(term) != p.Self || p.Voter.Promises().Blank && !p.Voter.Recovered() ||
		!p.Trust.Verify(identity.Claim{Key: from, Digest: digest, Signature: complaint.Signature}) {
		return
	}
	if p.grievances == nil {
		p.grievances = make([]grievance, len(p.Cohort.Voters))
	}
	p.grievances[seat] = grievance{complaint, now}
	end := &wire.TermEnd{Cohort: p.Cohort.ID, Term: term}
	for seat, g := range p.grievances {
		if g.Complaint != nil && g.Term == term && now-g.at < p.lifeOf(g) {
			end.Complaints.Signers |= 1 << seat
			end.Complaints.Signatures = append(end.Complaints.Signatures, g.Signature)
		}
	}
	if len(end.Complaints.Signatures) > p.Cohort.Faults() {
		p.leaveTerm(end)
	}
}

// lifeOf is how long a complaint counts. A voter repeats it while its cause lasts, so one that is overdue
// for that ends no term whose coordinator this voter has since heard, and has nothing against.
func (p *Pacemaker) lifeOf(g grievance) time.Duration {
	if passed := g.Term <= p.term+uint64(len(p.Cohort.Coordinators())); passed || p.attempts > 0 || p.silence.heard <= g.at {
		return complaintLife
	}
	return complaintLife/2 + LeastTimeout
}

// OnTermEnd leaves the terms that have ended, or tells the sender of a later one.
func (p *Pacemaker) OnTermEnd(from wire.Key, end *wire.TermEnd) {
	switch {
	case end.Term > p.term:
		p.leaveTerm(end)
	case end.Term == p.term && end.Term == p.Voter.Promised() && from == p.Coordinator():
		p.timeOut()
	case end.Term < p.term && max(p.Voter.Promised(), p.Voter.HighRound().Term) > end.Term:
		p.SendNews(from) // only if it is news, or the same message would go to and fro for ever
	}
}

func (p *Pacemaker) leaveTerm(end *wire.TermEnd) {
	if p.Voter.Leave(end) != nil {
		return
	}
	p.Enter(end.Term)
	if p.Leads() {
		p.CallForTimeouts()
		p.Announced()
	}
	p.timeOut()
}

func (p *Pacemaker) timeOut() {
	coordinator := p.Coordinator()
	p.Voter.TimeOut(func(timeout *wire.Timeout) { p.Deliver(coordinator, timeout) })
}

// SendNews shows a voter that is in an older term why it has ended.
func (p *Pacemaker) SendNews(to wire.Key) {
	if end := p.Voter.Promises().End; end != nil && end.Term > p.Voter.HighRound().Term {
		p.Send(to, end)
	} else if p.Voter.High() != nil {
		p.Send(to, &wire.Chain{Cohort: p.Cohort.ID, High: p.Voter.High()})
	}
}
