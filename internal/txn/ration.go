package txn

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Taking turns gets a light app into the next block, but its wait is then several blocks long, and
// a greedy app can make each of those slow. So while apps share an arc, each may put only so much
// into one block, and the greedy one's excess waits in its own lane.

const (
	// leastRation is more than voters need to see to know that an app is being served.
	leastRation = 48 << 10
	// companyLife is how long an arc counts as shared after two apps have used it in turn.
	companyLife = 2 * time.Second
	// A block is slow if it takes briskBlock, or briskTrips times what an empty one does, more than that.
	briskBlock = 100 * time.Millisecond
	briskTrips = 3
)

type ration struct {
	// bytes is 0 until a block has been slow. largest is the most that an app put into the last.
	bytes, largest int
	lastApp        wire.ID
	sharedUntil    time.Duration
}

func (r *ration) note(from owner, now time.Duration) {
	if from.signed && from.app != r.lastApp {
		if r.lastApp != (wire.ID{}) {
			r.sharedUntil = now + companyLife
		}
		r.lastApp = from.app
	}
}

func (r *ration) spent(l *lane, now time.Duration) bool {
	return l.owner.signed && r.bytes > 0 && l.taken >= r.bytes && now < r.sharedUntil
}

// Pace takes in how long the last block took to be certified, and the least that any has.
func (p *Pool) Pace(took, fastest time.Duration) {
	r := &p.ration
	p.fastest = fastest
	p.chores.certified(took - fastest)
	switch extra, allowed := took-fastest, max(briskBlock, briskTrips*fastest); {
	case extra > allowed && r.largest >= leastRation:
		r.bytes = max(int(float64(r.largest)*float64(allowed)/float64(extra)), leastRation)
	case extra <= allowed && r.bytes > 0:
		r.bytes = min(r.bytes+r.bytes/4, MaxBlockBytes)
	}
	r.largest = 0
}
