package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// Some events make every peer want to check on dozens of others at once: a whole ring's restart, a cut, and its healing. That
// would take the processors just when the arcs need them. The checks that an arc needs are not held back. The others only give
// hints, and wait their turn. See journal/healing.md.

const (
	// Peers that start from their disks have every link to make, and dial one every startingGap at first.
	startingGap   = time.Second / 16
	startingLasts = 15 * time.Second

	// While many neighbours are going or coming back, or wideLossPercent are away, a peer sends one question every scarceGap.
	wideLossPercent = 10
	scarceGap       = time.Second / 6
	scarceNewsEvery = 3 * time.Second
)

// ration is the questions that a peer may send.
type ration struct {
	startingUntil time.Duration
	questions     host.Bucket
}

func (u *upkeep) rationed() bool {
	return u.now() < u.unrestUntil || u.table.self.lostPercent >= wideLossPercent
}

// mayCall reports whether a peer can be checked on now, and if so counts that.
func (u *upkeep) mayCall(e *entry) bool {
	now, cost := u.now(), scarceGap
	switch {
	case e.check != nil:
		return true
	case now < u.ration.startingUntil:
		return e.linked || !e.dialable() || u.ration.questions.Take(now, startingGap, roundEvery)
	case e.has(coordinated) || e.has(member|guard) && e.state != down || !u.rationed():
		return true
	case !e.reachable():
		cost *= jurors
	}
	return u.ration.questions.Take(now, cost, cost+roundEvery-scarceGap)
}
