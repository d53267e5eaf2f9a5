package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// tenure is what a voter remembers about one arc. Every voter keeps the clocks, and they outlast
// epochs, so neither a failover nor a handoff starts a wait again.
type tenure struct {
	seat   Seat
	cohort *lineage.Proved
	// justSplit holds from a split until the half's first handoff, or until it proves not to need one.
	justSplit bool
	began     time.Duration
	allowance

	coordinator      wire.Key
	coordinatorSince time.Duration
	demotions        map[wire.Key]demotion

	// absent is when each member went away, and vouched when voters last denied that one had.
	absent, vouched map[wire.Key]time.Duration
	announced       []wire.Key
	prospects       []*prospect

	nextSurvey         time.Duration
	differs, oversized spell
	heat               heat

	epoch
}

// epoch is the part of a tenure that is about one cohort.
type epoch struct {
	poll        *poll
	polls       int
	nextPoll    time.Duration
	nextSplit   time.Duration
	testimonies []wire.Testimony

	audit    *audit
	approved []approval
	shortage shortage
}

// followSeats keeps one tenure for each seat in which this peer votes.
func (p *Planner) followSeats(seats []Seat) {
	var kept []*tenure
	for _, seat := range seats {
		if cohort := seat.Cohort(); cohort.Seat(p.self) >= 0 {
			t := p.findTenure(cohort.ID)
			begins := t == nil
			if begins {
				t = p.succeed(cohort)
			}
			t.seat = seat
			if moved := p.followCoordinator(t); begins || moved {
				p.showBarred(t, begins)
			}
			kept = append(kept, t)
		}
	}
	p.tenures = kept
}

// succeed begins the tenure of a new cohort with its predecessor's clocks.
func (p *Planner) succeed(cohort *lineage.Proved) *tenure {
	t := &tenure{cohort: cohort, began: p.host.Elapsed(), heat: heat{began: p.host.Elapsed()}}
	t.allowance = allowance{seated: t.began, spent: cohort.Epoch > 0}
	for _, old := range p.tenures {
		if !old.cohort.Arc.Covers(cohort.Arc.Arc) {
			continue
		}
		if t.justSplit = old.cohort.Arc != cohort.Arc; !t.justSplit {
			t.heat.rates = old.heat.rates
		}
		if sameVoters(old.cohort.Voters, cohort.Voters) {
			t.allowance = old.allowance
		}
		t.coordinator, t.coordinatorSince, t.announced = old.coordinator, old.coordinatorSince, old.announced
		t.absent, t.vouched, t.demotions = ofMembers(old.absent, cohort), ofMembers(old.vouched, cohort), ofMembers(old.demotions, cohort)
		for _, before := range old.prospects {
			if cohort.Seat(before.ID) < 0 || before.returning {
				next := *before
				next.ready, next.asked = nil, spell{}
				t.prospects = append(t.prospects, &next)
			}
		}
		for _, member := range old.cohort.Members() {
			if !cohort.Has(member.ID) {
				t.prospect(member, t.began).releasedUntil = t.began + releasedFor
			}
		}
	}
	return t
}

func ofMembers[V any](table map[wire.Key]V, cohort *lineage.Proved) map[wire.Key]V {
	table = maps.Clone(table)
	maps.DeleteFunc(table, func(id wire.Key, _ V) bool { return !cohort.Has(id) })
	return table
}

// put sets an entry in a table that is made only when needed, since most arcs never need one.
func put[V any](table *map[wire.Key]V, id wire.Key, value V) {
	if *table == nil {
		*table = map[wire.Key]V{}
	}
	(*table)[id] = value
}

func (p *Planner) findTenure(cohort wire.Hash) *tenure {
	if i := slices.IndexFunc(p.tenures, func(t *tenure) bool { return t.cohort.ID == cohort }); i >= 0 {
		return p.tenures[i]
	}
	return nil
}

// tenureOf finds the cohort that a message names, if this peer votes in it now.
func (p *Planner) tenureOf(cohort wire.Hash) *tenure {
	p.followSeats(p.holdings.Seats())
	return p.findTenure(cohort)
}

// tend does what is due for one arc, and says how soon to look again.
func (p *Planner) tend(t *tenure) time.Duration {
	now := p.host.Elapsed()
	t.heat.note(t.seat.Load(), now)
	switch {
	case t.seat.Leading():
		return p.lead(t)
	case t.coordinator == p.self:
		return busyTick // still recovering
	case t.seat.Current() && now >= t.nextSurvey:
		p.oversee(t)
		if t.nextSurvey = now + idleTick; len(t.prospects) == 0 {
			t.nextSurvey += 2 * idleTick
		}
	case t.nextSurvey > now:
		return min(t.nextSurvey-now, idleTick)
	}
	return idleTick
}
