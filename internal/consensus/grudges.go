package consensus

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter remembers which coordinators were deposed, across terms, epochs and arcs. It shuns one
// that keeps failing: it helps no pass to it, and asks others first when the role is to be filled.
//
// A grudge is one voter's opinion, and groups that differ could depose each other's choice for
// ever. So a grudge ends only an epoch's first term, which nobody chose, and only as it begins.
// Every later coordinator was asked for by an honest voter, and stays until it fails again.

const (
	// shunFor is for a second failure, and doubles with each one after that.
	shunFor    = 5 * time.Minute
	maxShun    = 6 * time.Hour
	maxGrudges = 256

	// A coordinator crawls if it takes more than crawlSlack and two round trips to follow a block
	// with the next. A slow turn scores two and a brisk one takes one off.
	crawlSlack = 150 * time.Millisecond
	crawlScore = 12
	crawlLife  = 10 * time.Second
)

// Grudges is what a peer holds against coordinators. The zero value is empty.
type Grudges struct{ all []grudge }

type grudge struct {
	id       wire.Key
	failures int
	until    time.Duration
}

func (g *Grudges) shuns(id wire.Key, now time.Duration) bool {
	return slices.ContainsFunc(g.all, func(held grudge) bool { return held.id == id && now < held.until })
}

// add forgives a first failure, which is more often a crash than a lie.
func (g *Grudges) add(id wire.Key, failures int, now time.Duration) {
	held := grudge{id: id}
	if i := slices.IndexFunc(g.all, func(held grudge) bool { return held.id == id }); i >= 0 {
		if now-g.all[i].until < maxShun {
			held = g.all[i]
		}
		g.all = slices.Delete(g.all, i, i+1)
	}
	if now >= held.until { // losing the role for being shunned is no new failure
		held.failures, held.until = held.failures+failures, now
		if held.failures > 1 {
			held.until += min(shunFor<<min(held.failures-2, 8), maxShun)
		}
	}
	g.all = append(g.all[max(len(g.all)+1-maxGrudges, 0):], held)
}

// Shuns reports whether this voter would rather that a peer did not coordinate.
func (r *Replica) Shuns(id wire.Key) bool {
	return id != r.self && (r.Barred(id) || r.Grudges.shuns(id, r.Host.Elapsed()) && !r.blamesTooMany())
}

// distrustsPass reports whether a pass may be a way to keep the role among liars: the heir has
// failed before, or an entry that the coordinator inherited is still waiting.
func (r *Replica) distrustsPass(heir wire.Key) bool {
	return r.Shuns(heir) || slices.ContainsFunc(r.desk.queue, func(s *submission) bool { return s.passedOn && !s.done })
}

// blamesTooMany means that an honest voter is among the shunned, so the trouble is not theirs.
func (r *Replica) blamesTooMany() bool {
	count := 0
	for _, voter := range r.cohort.Voters {
		if r.Grudges.shuns(voter.ID, r.Host.Elapsed()) {
			count++
		}
	}
	return count > r.cohort.Faults()
}

// unwanted reports whether the coordinator should go though it works, and another could take over.
func (r *Replica) unwanted() bool {
	present := r.Coordinator()
	unchosen := r.term == 0 && r.Host.Elapsed()-r.terms.began < complaintLife
	shunned := r.Shuns(present) && (unchosen || r.Barred(present))
	return (shunned || r.crawling()) && r.hasHeir()
}

// hasHeir reports whether a voter that is neither down nor shunned could take over.
func (r *Replica) hasHeir() bool {
	return slices.ContainsFunc(r.cohort.Coordinators(), func(id wire.Key) bool {
		return id != r.Coordinator() && !r.Shuns(id) && !r.down(id)
	})
}

// noteDeposed is called as a term ends. A coordinator that is down, or that gave the role up
// before this voter had cause to complain, has not failed.
func (r *Replica) noteDeposed(next wire.Key) {
	t, now, old := &r.terms, r.Host.Elapsed(), r.Coordinator()
	switch {
	case old == r.self || next == old || r.down(old) || !r.recovery.done:
	case r.crawling() || r.withheld():
		r.Grudges.add(old, 2, now)
	case t.attempts > 0 || t.passed <= t.began && now-t.began > r.patience()/2:
		r.Grudges.add(old, 1, now)
	case t.passed > t.began && now-t.began < complaintLife && r.cohort.Seat(next) > r.cohort.Seat(old):
		r.Grudges.add(old, 1, now) // it took the role only to give it away, perhaps to an accomplice
	}
	if next != old {
		r.pace = pace{}
	}
}

// pace is how briskly the coordinator has been following one block with the next.
type pace struct {
	// round and size are those of a block with entries that this peer voted for at sent.
	round wire.Round
	size  int
	sent  time.Duration

	// closing is an empty block that this peer voted for at closed, and that commits entries.
	closing wire.Round
	closed  time.Duration

	score int
	slow  time.Duration
}

// noteBallot starts the clock. A block with entries must be followed at once, to commit it.
func (r *Replica) noteBallot(b *block) {
	if len(b.Entries) > 0 && r.lead == nil {
		r.pace.round, r.pace.size, r.pace.sent = b.Round, b.size, r.Host.Elapsed()
	}
	if r.lead == nil && len(b.Entries) == 0 && b.parent != nil && len(b.parent.Entries) > 0 {
		r.pace.closing, r.pace.closed = b.Round, r.Host.Elapsed()
		r.terms.alarm.Within(censorFactor * r.patience())
	}
}

// withheld reports whether the coordinator is sitting on the certificate that commits its last
// entries. It may have shown that to their clients, and no voter can sign a read of those keys.
func (r *Replica) withheld() bool {
	p := &r.pace
	if p.closing.Term != r.term || !p.closing.After(roundOf(r.safety.High)) || r.behind() {
		return false
	}
	wait := p.closed + censorFactor*r.patience() - r.Host.Elapsed()
	if wait > 0 {
		r.terms.alarm.Within(wait)
	}
	return wait <= 0
}

// noteTurn stops it. The allowance uses the round trip to other voters, since a coordinator can
// make its own look as long as it likes.
func (r *Replica) noteTurn(next *wire.Block) {
	p, now := &r.pace, r.Host.Elapsed()
	if p.size == 0 || next.Round != p.round.Next() {
		return
	}
	took := now - p.sent
	if took > crawlSlack && took > crawlSlack+r.excuse()+2*r.quorumRTT()+sendTime(p.size+next.Msgsize()) {
		p.score, p.slow = min(p.score+2, 2*crawlScore), now
		r.checkStrain()
	} else {
		p.score = max(p.score-1, 0)
	}
	if p.size = 0; p.score >= crawlScore {
		r.terms.alarm.Within(0)
	}
}

func (r *Replica) crawling() bool {
	return r.pace.score >= crawlScore && r.Host.Elapsed()-r.pace.slow < crawlLife && !r.blamesTooMany()
}
