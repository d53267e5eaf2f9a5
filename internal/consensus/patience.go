package consensus

import (
	"slices"
	"time"
)

// Clocks decide only when a voter complains. What complaints then prove is in term.go.

const (
	leastPatience = 500 * time.Millisecond
	// shunnedAfter is how many rounds of complaints pass over the voters that are shunned.
	shunnedAfter = 3
)

// patience is how long a working coordinator may take to show a new certificate.
func (r *Replica) patience() time.Duration {
	rtt := r.Peers.RTT(r.Coordinator())
	if r.Coordinator() == r.self {
		rtt = r.quorumRTT()
	}
	doublings := max(r.terms.backoffAt(r.Host.Elapsed())-1, 0) / termsPerDoubling
	return (leastPatience+4*rtt)<<doublings + r.excuse()
}

// quorumRTT is the round trip to the farthest of the fastest super-majority.
func (r *Replica) quorumRTT() time.Duration {
	rtts := make([]time.Duration, len(r.cohort.Voters))
	for seat, voter := range r.cohort.Voters {
		if seat != r.seat {
			rtts[seat] = r.Peers.RTT(voter.ID)
		}
	}
	slices.Sort(rtts)
	return rtts[r.cohort.Quorum()-1]
}

func (r *Replica) noteProgress() {
	r.terms.progressed, r.terms.distrust = r.Host.Elapsed(), r.terms.distrust && r.terms.endOwed
}

// Complain asks for another coordinator, until a new block is certified.
func (r *Replica) Complain() {
	r.terms.distrust = true
	r.terms.alarm.Within(0)
}

// ExpectEnd says whether the epoch ought to have ended. While it ought, a coordinator can neither
// choose its heir nor lift a complaint by certifying other blocks.
func (r *Replica) ExpectEnd(owed bool) { r.terms.endOwed = owed }

// checkCoordinator complains if there is cause, and sets the alarm for when there next may be.
func (r *Replica) checkCoordinator() {
	r.noteStrain()
	t, now, patience := &r.terms, r.Host.Elapsed(), r.patience()
	overdue := r.reviewDesk(patience)
	if r.seat < 0 || !r.safety.Recovered() {
		return
	}
	if r.Coordinator() == r.self && r.lead == nil {
		// An earlier process took this term, and may have proposed blocks that this one forgot.
		r.PassTo(r.self)
		t.alarm.Within(patience / 2)
		return
	}
	if high := r.safety.High(); high == nil || high.Vote.Round.Term < r.term {
		if wait := t.began + 2*patience - now; wait > 0 {
			t.alarm.Within(wait)
		} else {
			overdue = true
		}
	}
	if !overdue && !t.distrust && !r.down(r.Coordinator()) && !r.unwanted() && !r.withheld() {
		t.attempts = 0
		return
	}
	gap := min(patience<<min(t.attempts/3, 2), complaintLife/2)
	if t.attempts == 0 || now-t.complained >= gap {
		t.attempts++
		t.complained = now
		r.complainToSuccessors()
	}
	t.alarm.Within(t.complained + gap - now)
}

// complainToSuccessors asks one more of the next coordinators at each attempt. Those known to
// be down are asked too but not counted, so that voters whose views differ still agree on one.
// The present coordinator's own next turn comes last, since no other may be alive. If all others
// are shunned they are asked like any, or it could renew its term for as long as the grudges last.
func (r *Replica) complainToSuccessors() {
	turns, choosy := uint64(len(r.cohort.Coordinators())), r.hasHeir()
	for term, asked := r.term+1, 0; term <= r.term+turns && asked < r.terms.attempts; term++ {
		next := r.cohort.Coordinator(term)
		shunned := r.Shuns(next) && (choosy || r.Barred(next))
		if shunned && r.terms.attempts <= shunnedAfter {
			continue
		}
		if next == r.Coordinator() && r.Host.Elapsed()-r.terms.began < r.patience() {
			continue // or an overdue entry would end each renewed term before it could commit anything
		}
		r.complain(term)
		if !r.down(next) && !shunned {
			asked++
		}
	}
	if r.terms.attempts > 1 {
		r.CatchUp() // this voter may be the one that missed a change
	}
}
