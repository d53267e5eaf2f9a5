package link

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A relayed session is an ordinary one, with its own handshake and keys, whose packets travel as messages to a relay
// and from it. So each hop mends its own losses and takes TCP if it must, and what is still lost is the relay's fault.

const (
	// relayedBytes bounds its packets, so that one fits a packet with its envelope.
	relayedBytes = MaxBytes - 128
	// A session begins at one of an address's firstRelays, so that they share the load.
	firstRelays = 3
)

// Wrapper is the part of a carrier that makes envelopes.
type Wrapper interface {
	// Wrap is Carrier.Emit, into an envelope.
	Wrap(peer wire.Key, p *Packet, bytes int) *wire.Envelope
	// Encode sets a message's Bytes and Note.
	Encode(m *wire.Envelope) *Message
}

// hop is a relay, and its name for the far end.
type hop struct {
	relay host.Addr
	far   wire.Key
	link  uint64
}

func (h *hop) valid() bool { return h.relay.ID != wire.Key{} }

// detour is a relayed session's choice of relay.
type detour struct {
	// hop is where its packets go, and heard where the newest came from.
	hop, heard hop
	// turn counts through the relays of the session's address.
	turn    int
	movedAt time.Duration
}

func (s *session) relayed() bool { return s.detour != nil }

func (s *session) packetBytes() int {
	if s.relayed() {
		return relayedBytes
	}
	return MaxBytes
}

// room is the size of the largest packet that may go now.
func (s *session) room() int { return min(s.path.room(), s.packetBytes()) }

// sendRelayed is Send to a peer or client with which there is no link.
func (e *Endpoint) sendRelayed(to host.Addr, m *Message, now time.Duration) {
	s := e.routes[nameOf(to)]
	if s != nil && to.Dial == host.ViaRelays {
		to.Dial = cmp.Or(s.hint, to.Dial)
	}
	if s == nil || to.Dial != host.ViaRelays && s.lost(now) && s.stage != Hello && to.Link == 0 {
		relays := host.Relays(to.Dial)
		if len(relays) == 0 || to.Link != 0 || e.grantBytes > maxGrantBytes {
			return
		}
		turn := e.carrier.Rand().IntN(min(len(relays), firstRelays))
		s = e.dial(nameOf(to), now)
		s.detour = &detour{hop: hop{relay: relays[turn], far: to.ID}, turn: turn, movedAt: now}
	}
	s.used, s.hint = now, to.Dial
	if relay := s.detour.hop.relay; e.unanswered() && (relay.Dial == "" || e.carrier.Connected(relay)) {
		m = new(*m)
		m.Parity = false // on a connection it would wait behind the lost packet, and only fill the window
	}
	e.enqueue(s, m, now)
	e.review(s, now)
}

// Overtake follows the opening of a client's connection. Replies that are still on their way to it through a relay take that too.
func (e *Endpoint) Overtake(client host.Addr, run uint64) {
	if s := e.routes[host.Addr{ID: client.ID, Link: run | clientBit, Dial: host.ViaRelays}]; s != nil {
		for _, m := range s.outbox.pending() {
			if m.Class == Urgent {
				e.carrier.Divert(client, m.Message)
			}
		}
	}
}

// emitRelayed gives every second try of a handshake to all the relays, since most may be dead. The tries between go to
// one alone, or the fastest could take every answer and drop it. The first also goes to those with no address, which cost no dial.
func (e *Endpoint) emitRelayed(s *session, p *Packet, class Class, bytes int) {
	e.wrap(s.detour.hop, p, class, bytes)
	tries := s.flights.timeouts
	if s.stage != Hello || tries > 0 && tries%2 == 0 {
		return
	}
	for _, relay := range host.Relays(s.hint) {
		if relay.ID != s.detour.hop.relay.ID && (tries > 0 || relay.Dial == "") {
			e.wrap(hop{relay: relay, far: s.peer.ID}, p, class, bytes)
		}
	}
}

// wrap sends a packet through a relay. It has had its turn on this uplink, so its envelope waits for no other.
func (e *Endpoint) wrap(via hop, p *Packet, class Class, bytes int) {
	envelope := e.config.Wrapper.Wrap(via.far, p, bytes)
	envelope.Far, envelope.Link, envelope.Class = via.far, via.link, uint8(class)
	e.post(via.relay, envelope, Urgent)
}

// class is what a packet asks of a relay. What this end paces goes with the copies, so that the relay paces it too.
func (f *flight) class() Class {
	switch {
	case len(f.pieces) == 0:
		return Urgent
	case f.paced:
		return max(f.pieces[0].Class, Bulk)
	}
	return f.pieces[0].Class
}

// follow takes the relay that the other end has moved to. If both move at once, the one that dialled keeps its choice.
func (s *session) follow(from hop, now time.Duration) {
	d := s.detour
	moved := from.relay.ID != d.heard.relay.ID || from.link != d.heard.link
	settled := s.stage == Hello || now-d.movedAt > s.timeout()
	if d.heard = from; moved && !s.dialled || settled && (moved || s.health.silent) {
		s.moveTo(from, now)
	}
}

func (s *session) moveTo(next hop, now time.Duration) {
	if d := s.detour; next.relay.ID != d.hop.relay.ID {
		d.movedAt, s.delay = now, delay{}
		if s.pacer != nil {
			s.pacer.loss = 0
		}
	}
	s.detour.hop = next
}

// blamesRelay reports whether a packet's fate shows that the relay has stopped, loses much, holds one message up or is slow.
// The timeout follows the round trip, so a relay that grows slower by degrees never loses a packet.
func (s *session) blamesRelay(f *flight, arrived bool, now time.Duration) bool {
	if arrived {
		return now-f.sentAt > maxTimeout && f.sentAt > s.detour.movedAt+deadAfter // every relay may be as slow
	}
	stuck := len(f.pieces) > 0 && f.pieces[0].wanted() && now-f.pieces[0].progress > 2*s.timeout()
	return f.sentAt >= s.detour.movedAt && (f.number >= s.flights.highest || stuck || s.delay.loss > lineLoss)
}

func (s *session) tryNextRelay(now time.Duration) {
	d := s.detour
	var choices []hop
	listed := !d.heard.valid()
	for _, relay := range host.Relays(s.hint) {
		choices, listed = append(choices, hop{relay: relay, far: s.peer.ID}), listed || relay.ID == d.heard.relay.ID
	}
	if !listed {
		choices = append(choices, d.heard)
	}
	for range choices {
		d.turn++
		if next := choices[d.turn%len(choices)]; next.relay.ID != d.hop.relay.ID {
			s.moveTo(next, now)
			return
		}
	}
}
