package commit

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A new client cannot tell its own slow clock from a sleep in which both of its clocks stood still. But
// a time that an earlier client on the machine saw had come before any call of this one was made.

// Sighting is an arc's last result.
type Sighting struct {
	// Time is the arc's, and Clock what its voters' clocks read.
	Time, Clock wire.Time
	// Ago is the least time that has passed since.
	Ago time.Duration
}

// Sightings gives each arc that has been heard from: nil, unless its voters were ahead of the host's clock.
func (d *Driver) Sightings() map[ring.Arc]*Sighting {
	all := map[ring.Arc]*Sighting{}
	for arc, r := range d.clock.readings {
		all[arc] = nil
		if p := &r.pace; span(p.at.wall, p.clock) > txn.MaxSkew {
			all[arc] = &Sighting{Time: p.time, Clock: p.clock, Ago: d.host.Elapsed() - p.at.elapsed}
		}
	}
	return all
}

// Recall takes an earlier client's sighting, before any call.
func (d *Driver) Recall(arc ring.Arc, s Sighting) {
	at := CallNow(d.host)
	at.elapsed -= s.Ago
	d.clock.recalled[arc] = pace{time: s.Time, clock: s.Clock, at: at}
}
