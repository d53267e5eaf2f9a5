package transport

import "time"

// LacksUDP implements host.Line.
func (l *Loop) LacksUDP() bool { return l.socket == nil || l.socket.endpoint.LacksUDP() }

// Backlog implements host.Line.
func (l *Loop) Backlog() time.Duration {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.Backlog()
}

// Pace implements host.Line.
func (l *Loop) Pace() float64 {
	if l.socket == nil {
		return 0
	}
	return l.socket.endpoint.Pace()
}
