package sim

import (
	"math/rand/v2"
	"time"
)

// Pauses takes a Share of a host's time away, as a machine with other work does. Their lengths are exponential.
type Pauses struct {
	Share float64
	Mean  time.Duration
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

// paused reports whether an event falls in a pause, and if so queues it again.
func (h *Host) paused(e *event) bool {
	p := h.pausing
	if p == nil {
		return false
	}
	for e.at > p.to {
		p.from = p.to + time.Duration(p.random.ExpFloat64()*float64(p.Mean)*(1-p.Share)/p.Share)
		p.to = p.from + time.Duration(p.random.ExpFloat64()*float64(p.Mean))
	}
	if e.at <= p.from || e.at == p.to {
		return false
	}
	h.cause(p.to, *e)
	return true
}
