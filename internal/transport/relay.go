package transport

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// LimitRelaying implements host.DialBacks.
func (l *Loop) LimitRelaying(metered bool, copyBytesPerSecond uint64, fellows ...wire.Key) {
	if l.socket != nil {
		l.socket.endpoint.LimitRelaying(metered, copyBytesPerSecond, fellows...)
	}
}

// Wrap implements link.Wrapper.
func (s *socket) Wrap(peer wire.Key, p *link.Packet, bytes int) *wire.Envelope {
	return &wire.Envelope{Packet: s.sealer.seal(make([]byte, 0, bytes), peer, p)}
}

// Encode implements link.Wrapper.
func (*socket) Encode(m *wire.Envelope) *link.Message {
	frame := new(encoded).frameOf(m)
	return &link.Message{Bytes: frame[headerBytes:], Note: frame}
}

// take handles a message from a session or a connection. An envelope is the link layer's, which has its own budget for it.
func (l *Loop) take(from host.Sender, m wire.Message, bytes int) {
	envelope, wrapped := m.(*wire.Envelope)
	if !wrapped {
		l.receive(from, m, bytes)
	} else if s := l.socket; s != nil {
		if arrival, mine := s.endpoint.Unwrap(from, envelope); mine {
			s.open(arrival, envelope.Packet)
		}
	}
}
