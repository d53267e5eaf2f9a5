package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer that has lost its disk must get back all that it held, though one arc may have been past its room.
// So no room is kept for an arc in which the peer finds that it has a place and no data, until it has
// copied all such arcs. A captured arc can put itself among them, but no other arc.

// regainLasts is how long after the last such copy the peer may yet find another place.
const regainLasts = 10 * time.Minute

// regainedPrefix begins the key of each such arc. The value is the arc.
var regainedPrefix = []byte("nr")

type regained struct {
	arcs []ring.Arc
	// copying is when one of them last had no whole copy.
	copying time.Duration
}

func (rc *recovery) loadRegained() {
	rc.regained.copying = rc.Host.Elapsed()
	for _, arc := range kv.Records[wire.Arc](rc.Disk, regainedPrefix) {
		rc.regained.arcs = append(rc.regained.arcs, arc.Arc)
	}
}

func (rc *recovery) regain(arc ring.Arc) []kv.Change {
	rc.regained.copying = rc.Host.Elapsed()
	if slices.Contains(rc.regained.arcs, arc) {
		return nil
	}
	rc.regained.arcs = append(rc.regained.arcs, arc)
	return []kv.Change{{Key: arc.Key(regainedPrefix), Value: wire.Bytes(&wire.Arc{Arc: arc})}}
}

func (rc *recovery) isRegained(arc ring.Arc) bool {
	return slices.ContainsFunc(rc.regained.arcs, func(whole ring.Arc) bool { return whole.Covers(arc) })
}

func (rc *recovery) reviewRegained() {
	r, now := &rc.regained, rc.Host.Elapsed()
	if slices.ContainsFunc(rc.arcs.all(), func(h *holding) bool { return h.copy != nil && rc.isRegained(h.arc()) }) {
		r.copying = now
	}
	r.arcs = slices.DeleteFunc(r.arcs, func(arc ring.Arc) bool {
		over := now-r.copying > regainLasts || len(rc.arcs.overlapping(arc)) == 0
		if over {
			rc.Disk.Write([]kv.Change{{Key: arc.Key(regainedPrefix)}})
		}
		return over
	})
}
