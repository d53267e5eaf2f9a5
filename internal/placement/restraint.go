package placement

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// healing is how long restraint outlasts a wide loss, since the last peers are found a little later.
const healing = time.Minute

// restraint holds back splits and new standbys while much of the ring is out of reach, since that is
// more likely a cut than a loss.
type restraint struct {
	host  host.Host
	loss  spell
	until time.Duration
}

func (r *restraint) note(d *Damping, loss float64) {
	now, wide := r.host.Elapsed(), loss >= d.WideLoss
	if tooLong := r.loss.note(wide, now, d.Restraint); wide && !tooLong {
		r.until = now + healing
	}
}

func (r *restraint) on() bool { return r.host.Elapsed() < r.until }

// cameSince reports whether a peer that has been up for so long came after the loss.
func (r *restraint) cameSince(upFor time.Duration) bool {
	return upFor > 0 && upFor < r.loss.length(r.host.Elapsed())
}
