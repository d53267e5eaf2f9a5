package sim

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// DropRelayed makes the host a relay that drops the envelopes which a test picks. Nil makes it honest again.
func (h *Host) DropRelayed(picks func(*wire.Envelope) bool) { h.dropsRelayed = picks }

// LimitRelaying implements host.DialBacks.
func (p *Process) LimitRelaying(metered bool, copyBytesPerSecond uint64, fellows ...wire.Key) {
	if p.endpoint != nil {
		p.endpoint.LimitRelaying(metered, copyBytesPerSecond, fellows...)
	}
}

func (c carrier) Wrap(peer wire.Key, packet *link.Packet, bytes int) *wire.Envelope {
	c.host.spend(packetWork(packet, bytes))
	return &wire.Envelope{Packet: zeros[:bytes], Note: &sealed{from: c.Process, to: peer, packet: packet, bytes: bytes}}
}

func (c carrier) Encode(m *wire.Envelope) *link.Message {
	kind, bytes := c.host.measure(m)
	return &link.Message{Bytes: zeros[:bytes], Note: &note{parcel: parcel{message: m, kind: kind}, path: c.host.shard.path}}
}

// unwrap reports whether a message from a session or a connection was an envelope.
func (p *Process) unwrap(from host.Sender, m wire.Message) bool {
	envelope, wrapped := m.(*wire.Envelope)
	if drops := p.host.dropsRelayed; !wrapped || p.endpoint == nil || drops != nil && !envelope.Passed && drops(envelope) {
		return wrapped
	}
	if arrival, mine := p.endpoint.Unwrap(from, envelope); mine {
		carrier{p}.unseal(arrival, envelope.Note)
	}
	return true
}
