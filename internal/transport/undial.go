package transport

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
)

// Undial implements link.Undialler. The route goes too, so that the next message dials afresh.
func (s *socket) Undial(to host.Addr) {
	r := s.routes[keyOf(to, link.MainLane)]
	if r == nil || r.connection != nil {
		return
	}
	for _, t := range r.targets {
		if t.busy {
			t.cancel()
		}
	}
	r.waiting.take(&s.counters)
	delete(s.routes, r.key)
}
