package placement

import (
	"maps"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// demotionsLast is how long a voter's lost turns as coordinator count against it.
const demotionsLast = 6 * time.Hour

// role follows who coordinates an arc, so that the nearest voter gets the role back once it is well.
type role struct {
	coordinator      wire.Key
	coordinatorSince time.Duration
	demotions        map[wire.Key]demotion
	// heir is the voter that this coordinator would pass the role to, if it is ready.
	heir wire.Key
}

// demotion is how often, and when last, a voter lost the role to a farther one.
type demotion struct {
	times int
	at    time.Duration
}

func (r role) within(cohort *lineage.Proved) role {
	r.demotions = maps.Clone(r.demotions)
	maps.DeleteFunc(r.demotions, func(id wire.Key, _ demotion) bool { return !cohort.Has(id) })
	return r
}

func (r *role) demote(id wire.Key, times int, now time.Duration) {
	if r.demotions == nil {
		r.demotions = map[wire.Key]demotion{}
	}
	r.demotions[id] = demotion{times, now}
}

// followCoordinator reports whether the role has moved.
func (a *arcState) followCoordinator() bool {
	now, old := a.host.Elapsed(), a.coordinator
	a.coordinator = a.seat.Coordinator()
	if a.coordinator == old {
		return false
	}
	a.coordinatorSince, a.shared, a.reported = now, nil, 0
	if seat := a.cohort.Seat(old); seat >= 0 && seat < a.cohort.Seat(a.coordinator) {
		past := a.demotions[old]
		if now-past.at > demotionsLast {
			past.times = 0
		}
		a.demote(old, past.times+1, now)
	}
	return true
}

// tendRole passes the role to the nearest voter that has been well for long enough. A handoff
// gives it to the nearest anyway.
func (a *arcState) tendRole(changing bool) {
	now := a.host.Elapsed()
	a.heir = wire.Key{}
	if changing || !a.seat.Leading() {
		return
	}
	for _, voter := range a.cohort.Voters[:a.cohort.Seat(a.self)] {
		past := a.demotions[voter.ID]
		rested := now-max(past.at, a.coordinatorSince) >= doubled(a.damping.PassBack, past.times-1, time.Hour)
		if !voter.Public || !rested || a.overlay.UpFor(voter.ID) < max(a.damping.PassBack, 1) || a.seat.Shuns(voter.ID) || a.describe(voter, true).marks != 0 || a.silent(a.findWatch(voter.ID)) {
			continue
		}
		a.heir = voter.ID
		if a.ready(a.watch(voter)) {
			a.demote(voter.ID, past.times, now) // if it does not take the role, wait again
			a.seat.PassTo(voter.ID)
		}
		return
	}
}

// showBarred passes on the evidence against nearby peers, which would be invited by whoever lacks it.
func (a *arcState) showBarred() {
	to := a.cohort.Voters
	around := a.overlay.Around(a.cohort.Arc.Centre())
	for _, peer := range around[:min(len(around), maxSightings(a.settings()))] {
		for i := 0; i < len(to) && a.seat.Barred(peer.ID); i++ {
			a.seat.Expose(peer.ID, to[i].ID)
		}
	}
}
