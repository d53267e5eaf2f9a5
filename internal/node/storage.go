package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// storage looks after the disk: what holdings have left behind, the room that it all takes, and scrubbing and erasing it.
type storage struct {
	*services
	storageNeeds

	// leftovers are the archives and released data.
	leftovers   []*wire.Holding
	spareCopies []*spareCopy
	// leaving rings while the peer waits to see the cohorts that replaced it work.
	leaving *host.Alarm
	purging bool
	// unlookedBlocks is the bytes committed since fitWasteToDisk last looked, and unpurgedBlocks those since the last purge began.
	unlookedBlocks int
	unpurgedBlocks uint64
}

type storageNeeds struct {
	arcs interface {
		holdingFinder
		dropUnwantedCopies()
		rotten(h *holding)
	}
	ancestry interface {
		staysFor(archive *wire.Holding) bool
		tidyPasts()
	}
	recovery interface {
		isRegained(arc ring.Arc) bool
		reviewRegained()
	}
	locator interface{ lookUp(p ring.Position) }
}

// storageState is what storage keeps for each holding.
type storageState struct {
	audit *handoff.Copy
	// unscrubbed is set if the last audit came to no verdict.
	unscrubbed     bool
	nextExtraScrub time.Duration
	// successors has, for each cohort of the next epoch, a bit for each voter known to hold it.
	successors map[wire.Hash]uint64
}

func (st *storage) upkeep() {
	st.tidyLeftovers()
	st.scrub()
	st.purge()
}

func (st *storage) allLeftovers() []*wire.Holding { return st.leftovers }

func (st *storage) keeps(arc ring.Arc) bool {
	return slices.ContainsFunc(st.leftovers, func(record *wire.Holding) bool {
		return record.Duty != wire.DutyArchive && record.Arc.Overlaps(arc)
	})
}

func (st *storage) storedBytes() (bytes uint64) {
	for _, h := range st.arcs.all() {
		bytes += h.bytes()
	}
	for _, record := range st.leftovers {
		bytes += record.Bytes
	}
	return bytes
}

func (st *storage) warnings() (warnings []warning) {
	for _, h := range st.arcs.all() {
		if h.lacksRoom() {
			warnings = append(warnings, warning{h, behind, fmt.Sprintf(
				"this peer cannot catch up with arc %s: its disk is full, or the rest of its budget is kept for its other arcs. Free some space, raise the capacity, or delete some of the arc's keys", h.arc())})
		}
	}
	return warnings
}
