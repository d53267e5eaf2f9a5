package sim

import (
	"math/rand/v2"
	"time"
)

// Pauses takes a Share of a host's time away, as a machine with other work does. Their lengths are exponential.
type Pauses struct {
	Share float64
	Mean  time.Duration
	// Drawn, if set, is told of each pause.
	Drawn func(from, to time.Duration)
}

// pausing has a host's present or next pause.
type pausing struct {
	Pauses
	random   *rand.Rand
	from, to time.Duration
}

// SetPauses holds from now on. Without a Share there are none.
func (h *Host) SetPauses(pauses Pauses) {
	h.pausing = nil
	if pauses.Share > 0 {
		h.pausing = &pausing{Pauses: pauses, random: rand.New(new(h.stream(1 << 31))), to: h.Elapsed()}
	}
}

// resumes is the first moment, from at on, that is in no pause. Each call must have a later one.
func (p *pausing) resumes(at time.Duration) time.Duration {
	for at > p.to {
		p.from = p.to + time.Duration(p.random.ExpFloat64()*float64(p.Mean)*(1-p.Share)/p.Share)
		p.to = p.from + time.Duration(p.random.ExpFloat64()*float64(p.Mean))
		if p.Drawn != nil {
			p.Drawn(p.from, p.to)
		}
	}
	if at <= p.from {
		return at
	}
	return p.to
}
