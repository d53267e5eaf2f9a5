package commit

import (
	"sync"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Arcs forget ids, and no clock of a resender can be trusted to say how old one is. So an id may carry a date, and every
// sending of it, the first too, dates its attempts from idEarly before that to idLate after. An arc that applies the
// earliest remembers it until past the latest. A wrong date can therefore make an id useless, but never unsafe.
const (
	idEarly = lead + 2*txn.MaxLife
	idLate  = txn.Memory + (txn.MaxLead-idEarly)/2
)

// IDDate is the date that a request id carries. A new id's follows the ring's time until an attempt may apply, or somebody
// is told it. That may be a caller who gives up, on a goroutine of its own.
type IDDate struct {
	mu    sync.Mutex
	time  wire.Time
	fixed bool
}

// NewIDDate is a date that may yet be corrected.
func NewIDDate(guess wire.Time) *IDDate { return &IDDate{time: guess} }

// Fix gives the date, which then never changes.
func (d *IDDate) Fix() wire.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fixed = true
	return d.time
}

// Correct is for an id under which nothing can have been applied.
func (d *IDDate) Correct(to wire.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.fixed {
		d.time = to
	}
}

// allows reports whether an attempt may be valid over some span. An id with no date allows any.
func (d *IDDate) allows(from, to wire.Time) bool {
	if d == nil {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return span(from, d.time) <= idEarly && span(d.time, to) <= idLate
}

// RingTime is an arc's time, counted on by the host's clocks. It is not sure if no arc has been heard, or the machine may
// have slept since.
func (d *Driver) RingTime() (now wire.Time, sure bool) {
	at, guide := CallNow(d.host), d.clock.guide
	if guide == nil {
		return at.wall, false
	}
	now = guide.expected(at)
	return now, now <= guide.counted(at).Add(maxDrift)
}
