package consensus

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A term changes in two steps, both through its next coordinator, because voters that only dial
// out cannot reach each other. More than f complaints, which bind nobody, make a TermEnd. That
// obliges every voter to time out, so no voter ever leaves a term alone.

const (
	// complaintLife stops stray complaints from adding up over a long term.
	complaintLife = 5 * time.Second
	// passGap bounds how often a coordinator can make voters change term.
	passGap = 200 * time.Millisecond
	// maxUncommitted bounds the blocks that a coordinator can pile up by renewing its term.
	maxUncommitted = 16
	// calmAfter is how long a term must last to take back one doubling of patience.
	calmAfter    = 10 * time.Second
	maxDoublings = 3
	// termsPerDoubling keeps f bad coordinators in a row from each getting twice the last one's time.
	termsPerDoubling = 2
)

type terms struct {
	alarm *host.Alarm
	// began is when this voter entered the term, and progressed when it last saw a new certificate.
	began, progressed time.Duration
	// distrust is set by a fault of the coordinator's, until a block is certified after all.
	distrust bool
	// endOwed is set while the epoch ought to end, which no other block makes up for.
	endOwed bool
	// attempts counts the rounds of complaints in this term.
	attempts   int
	complained time.Duration
	// backoff counts the recent terms that ended in complaints, which lengthen patience.
	backoff int
	passed  time.Duration
	// nudged is when late entries were last sent to the coordinator again, and shared to all voters.
	nudged, shared time.Duration
	strain         strain
	// grievances is, by seat, the last complaint that asked this voter to take over.
	grievances []grievance
}

func (t *terms) backoffAt(now time.Duration) int {
	return max(t.backoff-termsPerDoubling*int((now-t.began)/calmAfter), 0)
}

type grievance struct {
	*wire.Complaint
	at time.Duration
}

func (r *Replica) enterTerm(term uint64) {
	t, now, before := &r.terms, r.Host.Elapsed(), r.Coordinator()
	complained := t.attempts > 0
	if term > r.term {
		r.noteDeposed(r.cohort.Coordinator(term))
	}
	t.backoff = t.backoffAt(now)
	if complained {
		t.backoff = min(t.backoff+1, maxDoublings*termsPerDoubling+1)
	}
	r.term, t.began, t.attempts, t.distrust = term, now, 0, false
	r.stepDown()
	if r.Coordinator() == r.self && r.seat >= 0 && term == r.safety.Promised() {
		r.takeLead()
	}
	r.resubmit(before != r.Coordinator(), complained)
	t.alarm.Within(0)
	r.Owner.Moved(r)
}

func (r *Replica) complain(term uint64) { r.send(r.cohort.Coordinator(term), r.safety.Complain(term)) }

// PassTo asks the voters to make one of them coordinator. The present one carries on until
// they do.
func (r *Replica) PassTo(voter wire.Key) {
	if r.Coordinator() != r.self || !slices.Contains(r.cohort.Coordinators(), voter) {
		return
	}
	term := r.term + 1
	for r.cohort.Coordinator(term) != voter {
		term++
	}
	r.sendToVoters(&wire.Pass{Cohort: r.cohort.ID, Term: term}, 0)
	r.complain(term)
}

func (r *Replica) onPass(from wire.Key, pass *wire.Pass) {
	t, now := &r.terms, r.Host.Elapsed()
	switch {
	case pass.Term <= r.term || from != r.Coordinator() || pass.Term > r.term+uint64(len(r.cohort.Coordinators())):
		r.sendNews(from)
		r.sendFetch(from)
	case t.endOwed && !r.down(from):
	case r.cohort.Coordinator(pass.Term) != from && r.distrustsPass(r.cohort.Coordinator(pass.Term)):
	case len(r.pending) >= maxUncommitted:
		r.Complain()
	// A coordinator under complaint must not escape by choosing who comes next.
	case (t.attempts == 0 || r.down(from)) && (t.passed == 0 || now-t.passed >= passGap):
		t.passed = now
		r.complain(pass.Term)
	}
}

func (r *Replica) onComplaint(from wire.Key, seat int, complaint *wire.Complaint) {
	term, t, now := complaint.Term, &r.terms, r.Host.Elapsed()
	if term <= r.term {
		r.sendNews(from)
		return
	}
	digest := r.safety.ComplaintDigest(term)
	if r.cohort.Coordinator(term) != r.self || r.Blank() ||
		!r.Trust.Verify(identity.Claim{Key: from, Digest: digest, Signature: complaint.Signature}) {
		return
	}
	if t.grievances == nil {
		t.grievances = make([]grievance, len(r.cohort.Voters))
	}
	t.grievances[seat] = grievance{complaint, now}
	end := &wire.TermEnd{Cohort: r.cohort.ID, Term: term}
	for seat, g := range t.grievances {
		if g.Complaint != nil && g.Term == term && now-g.at < complaintLife {
			end.Complaints.Signers |= 1 << seat
			end.Complaints.Signatures = append(end.Complaints.Signatures, g.Signature)
		}
	}
	if len(end.Complaints.Signatures) > r.cohort.Faults() {
		r.leaveTerm(end)
	}
}

func (r *Replica) onTermEnd(from wire.Key, end *wire.TermEnd) {
	switch {
	case end.Term > r.term:
		r.leaveTerm(end)
	case end.Term == r.term && end.Term == r.safety.Promised() && from == r.Coordinator():
		r.timeOut()
	case end.Term < r.term && max(r.safety.Promised(), safety.RoundOf(r.safety.High()).Term) > end.Term:
		r.sendNews(from) // only if it is news, or the same message would go to and fro for ever
	}
}

func (r *Replica) leaveTerm(end *wire.TermEnd) {
	if r.safety.Leave(end) != nil {
		return
	}
	r.enterTerm(end.Term)
	if r.lead != nil {
		r.sendToVoters(end, 0)
		r.awaitVoters()
	}
	r.timeOut()
}

func (r *Replica) timeOut() {
	coordinator := r.Coordinator()
	r.safety.TimeOut(func(timeout *wire.Timeout) { r.deliver(coordinator, timeout) })
}

func (r *Replica) onTimeout(from wire.Key, seat int, timeout *wire.Timeout) {
	if timeout.End.Term > r.term {
		r.onTermEnd(from, &timeout.End)
	}
	if !r.Observe(from, timeout.High) || r.lead == nil || r.lead.open || timeout.End.Term != r.term {
		return
	}
	if l, high := r.lead, safety.RoundOf(timeout.High); l.timeouts.heard&(1<<seat) == 0 {
		l.highs[seat] = high
		l.timeouts.add(r, seat, r.safety.TimeoutDigest(r.term, high), timeout.Signature)
		r.advance()
	}
}

// openTerm counts only timeouts whose blocks are here, so a voter that withholds one stops nothing.
func (r *Replica) openTerm() {
	l := r.lead
	if l.open {
		return
	}
	var usable uint64
	for seat, high := range l.highs {
		if !high.After(safety.RoundOf(r.safety.High())) {
			usable |= 1 << seat
		}
	}
	quorum, ok := l.timeouts.verified(r, usable)
	if !ok {
		return
	}
	l.open, l.proof = true, &wire.TermProof{Timeouts: quorum}
	for rest := quorum.Signers; rest != 0; rest &= rest - 1 {
		l.proof.Highs = append(l.proof.Highs, l.highs[bits.TrailingZeros64(rest)])
	}
	r.Owner.Moved(r)
}

// sendNews shows a voter that is in an older term why it has ended.
func (r *Replica) sendNews(to wire.Key) {
	if end := r.safety.Promises().End; end != nil && end.Term > safety.RoundOf(r.safety.High()).Term {
		r.send(to, end)
	} else if r.safety.High() != nil {
		r.send(to, &wire.Chain{Cohort: r.cohort.ID, High: r.safety.High()})
	}
}
