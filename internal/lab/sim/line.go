package sim

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// LacksUDP implements host.Line.
func (p *Process) LacksUDP() bool { return p.endpoint == nil || p.endpoint.LacksUDP() }

// Backlog implements host.Line.
func (p *Process) Backlog() time.Duration {
	if p.endpoint == nil {
		return 0
	}
	return p.endpoint.Backlog()
}

// BacklogFor implements host.Line.
func (p *Process) BacklogFor(grant *wire.Grant) time.Duration {
	if p.endpoint == nil {
		return 0
	}
	return p.endpoint.BacklogFor(grant)
}

// Pace implements host.Line.
func (p *Process) Pace() float64 {
	if p.endpoint == nil {
		return 0
	}
	return p.endpoint.Pace()
}

// Hope implements host.Line.
func (p *Process) Hope() float64 {
	if p.endpoint == nil {
		return 0
	}
	return p.endpoint.Hope()
}

// Queueing implements host.Line.
func (p *Process) Queueing() time.Duration {
	if p.endpoint == nil {
		return 0
	}
	return p.endpoint.Queueing()
}

// Loss implements host.Line.
func (p *Process) Loss() float64 {
	if p.endpoint == nil {
		return 0
	}
	return p.endpoint.Loss()
}
