package placement

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// trustedConfidence is more than an estimate has while it ignores a drop.
const trustedConfidence = 0.5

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

// expectsReturn reports whether absent holders are still counted on. A ring that has lost many peers
// and is no smaller has not been cut: its peers are being replaced.
func (e *env) expectsReturn() bool {
	return e.restraint.on() && e.overlay.Size().Confidence < trustedConfidence
}
