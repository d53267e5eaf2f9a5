package pacemaker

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

// Reputation is what a peer holds against coordinators. The zero value is empty.
type Reputation struct{ all []grudge }

type grudge struct {
	id       wire.Key
	failures int
	until    time.Duration
}

func (g *Reputation) shuns(id wire.Key, now time.Duration) bool {
	return slices.ContainsFunc(g.all, func(held grudge) bool { return held.id == id && now < held.until })
}

// add forgives a first failure, which is more often a crash than a lie.
func (g *Reputation) add(id wire.Key, failures int, now time.Duration) {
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
func (p *Pacemaker) Shuns(id wire.Key) bool {
	return id != p.Self && (p.Barred(id) || p.rests(id) || p.Reputation.shuns(id, p.Host.Elapsed()) && !p.blamesTooMany())
}

// distrustsPass reports whether a pass may be a way to keep the role among liars: the heir has
// failed before, or an entry that the coordinator inherited is still waiting.
func (p *Pacemaker) distrustsPass(heir wire.Key) bool {
	return p.Shuns(heir) || p.Inherited()
}

// blamesTooMany means that an honest voter is among the shunned, so the trouble is not theirs.
func (p *Pacemaker) blamesTooMany() bool {
	count := 0
	for _, voter := range p.Cohort.Voters {
		if p.Reputation.shuns(voter.ID, p.Host.Elapsed()) {
			count++
		}
	}
	return count > p.Cohort.Faults()
}

// unwanted reports whether the coordinator should go though it works, and another could take over.
func (p *Pacemaker) unwanted() bool {
	present := p.Coordinator()
	unchosen := p.term == 0 && p.Host.Elapsed()-p.began < complaintLife
	shunned := p.Shuns(present) && (unchosen || p.Barred(present))
	return (shunned || p.crawling()) && p.hasHeir()
}

// hasHeir reports whether a voter that is neither down nor shunned could take over.
func (p *Pacemaker) hasHeir() bool {
	return slices.ContainsFunc(p.Cohort.Coordinators(), func(id wire.Key) bool {
		return id != p.Coordinator() && !p.Shuns(id) && !p.Down(id)
	})
}

// noteDeposed is called as a term ends. A coordinator that is down, or that gave the role up
// before this voter had cause to complain, has not failed.
func (p *Pacemaker) noteDeposed(next wire.Key) {
	now, old := p.Host.Elapsed(), p.Coordinator()
	switch {
	case old == p.Self || next == old || p.Down(old) || !p.Voter.Recovered():
	case p.crawling() || p.withheld():
		p.Reputation.add(old, 2, now)
	case p.attempts > 0 || p.passed <= p.began && now-p.began > p.Timeout()/2:
		p.Reputation.add(old, 1, now)
	case p.passed > p.began && now-p.began < complaintLife && p.Cohort.Seat(next) > p.Cohort.Seat(old):
		p.Reputation.add(old, 1, now) // it took the role only to give it away, perhaps to an accomplice
	}
	if next != old {
		p.pace = pace{}
	}
}
