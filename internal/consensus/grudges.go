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
	return id != r.self && (r.Barred(id) || r.rests(id) || r.Grudges.shuns(id, r.Host.Elapsed()) && !r.blamesTooMany())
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
	case old == r.self || next == old || r.down(old) || !r.safety.Recovered():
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
