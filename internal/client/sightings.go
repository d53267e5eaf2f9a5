package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxSightings bounds a file that every command reads.
const maxSightings = 4096

// Sightings is the file in which a machine's clients keep the times of arcs that were ahead of its clock.
type Sightings struct {
	Ring wire.Hash `json:"ring"`
	// Boot names the start of the machine that the uptimes count from.
	Boot string              `json:"boot"`
	Arcs map[string]Sighting `json:"arcs"`
}

// Sighting is an arc's time and its voters' clocks, and what the machine's own read then, all in milliseconds.
type Sighting struct {
	Time   wire.Time `json:"time"`
	Clock  wire.Time `json:"clock"`
	Wall   wire.Time `json:"wall"`
	Uptime int64     `json:"uptime"`
}

// Recall takes in such a file, before any request. uptime is the machine's, or 0 if that is not known.
// What it has grown by has passed, even if the machine's clock has been set.
func (c *Client) Recall(saved Sightings, uptime time.Duration) {
	wall := wire.TimeOf(c.host.Now())
	for name, s := range saved.Arcs {
		if arc, err := ring.ParseArc(name); err == nil && saved.Ring == c.trust.Ring {
			ago := max(min(uptime.Milliseconds()-s.Uptime, int64(wall-s.Wall)), 0)
			c.driver.Recall(arc, commit.Sighting{Time: s.Time, Clock: s.Clock, Ago: time.Duration(ago) * time.Millisecond})
		}
	}
}

// Sighted is such a file with this client's news.
func (c *Client) Sighted(saved Sightings, uptime time.Duration) Sightings {
	next := Sightings{Ring: c.trust.Ring, Boot: saved.Boot, Arcs: map[string]Sighting{}}
	if saved.Ring == next.Ring {
		maps.Copy(next.Arcs, saved.Arcs)
	}
	for arc, s := range c.driver.Sightings() {
		if s == nil {
			delete(next.Arcs, arc.String())
			continue
		}
		next.Arcs[arc.String()] = Sighting{Time: s.Time, Clock: s.Clock, Wall: wire.TimeOf(c.host.Now().Add(-s.Ago)), Uptime: (uptime - s.Ago).Milliseconds()}
	}
	newestFirst := slices.SortedFunc(maps.Keys(next.Arcs), func(a, b string) int {
		return cmp.Or(cmp.Compare(next.Arcs[b].Wall, next.Arcs[a].Wall), cmp.Compare(a, b))
	})
	for _, name := range newestFirst[min(len(newestFirst), maxSightings):] {
		delete(next.Arcs, name)
	}
	return next
}
