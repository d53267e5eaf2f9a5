package transport

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// LacksUDP implements host.Line.
func (l *Loop) LacksUDP() bool { return l.socket == nil || l.socket.endpoint.LacksUDP() }

// Backlog implements host.Line.
func (l *Loop) Backlog() time.Duration {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.Backlog()
}

// BacklogFor implements host.Line.
func (l *Loop) BacklogFor(grant *wire.Grant) time.Duration {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.BacklogFor(grant)
}

// Pace implements host.Line.
func (l *Loop) Pace() float64 {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.Pace()
}

// Hope implements host.Line.
func (l *Loop) Hope() float64 {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.Hope()
}

// Queueing implements host.Line.
func (l *Loop) Queueing() time.Duration {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.Queueing()
}

// Loss implements host.Line.
func (l *Loop) Loss() float64 {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.Loss()
}
