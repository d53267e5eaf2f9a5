package netmodel

import (
	"math"
	"slices"
	"time"
)

const (
	// Never is later than any run ends, and leaves room to add to.
	Never = time.Duration(math.MaxInt64 / 4)

	segmentBytes = MTU - TCPHeaderBytes
	// minRTO is what Linux adds to the round trip before it resends into silence.
	minRTO = 200 * time.Millisecond
	maxRTO = 2 * time.Minute
	// A burst has up to an eighth of the window, or minBurst packets if that is more.
	minBurst = 8
)

// Carrier takes a Stream's packets.
type Carrier interface {
	RTT() time.Duration
	// Carry sends a packet now, and says when it leaves and whether it will arrive.
	Carry(bytes int) (left time.Duration, arrives bool)
}

// Stream is the sending side of a TCP connection.
//
// The sender learns each packet's fate as it sends it, and acts on that only when a real one
// would have heard. So acknowledgements need no events, and nor does a message that fits the window.
// They are never lost or queued.
type Stream struct {
	window
	written, sent uint64
	// flying counts the packets that are not yet known to have arrived or been lost.
	flying   int32
	timeouts int32
	// limited is when the window last held bytes back, and lastLeft when the last packet leaves.
	limited, lastLeft time.Duration
	flights           []flight
	repair            *repair
}

// flight is the packets of one burst that arrive.
type flight struct {
	sent, acked time.Duration
	packets     int32
}

// repair is the lost packets, in the order that they were sent.
type repair struct {
	holes []hole
	// The first overtaken of them have been followed by a packet that arrives, and the sender knows
	// of the first noticed.
	noticed, overtaken int
	// silent is when the first packet was lost that none has overtaken.
	silent time.Duration
	// urgent lets one resend pass a full window.
	urgent bool
}

type hole struct {
	offset    uint64
	bytes     int
	sent, due time.Duration
}

// Burst is packets that were sent together.
type Burst struct {
	// Left is when the last that arrives has left. Packets and Bytes count those, with their headers.
	Left           time.Duration
	Packets, Bytes int
}

// PacketBytes is what so many bytes of a stream come to, with their headers.
func PacketBytes(bytes int) int { return bytes + (bytes+segmentBytes-1)/segmentBytes*TCPHeaderBytes }

// AckBytes is what acknowledging packets costs. A lone packet's acknowledgement rides on the reply.
func AckBytes(bytes int) int { return (bytes + MTU - 1) / MTU / 2 * TCPHeaderBytes }

// NewStream makes the stream of a new connection.
func NewStream() Stream { return Stream{window: newWindow(), limited: -Never, lastLeft: -Never} }

// Write adds bytes to those that wait, and gives the offset of their end.
func (s *Stream) Write(bytes int) (end uint64) {
	s.written += uint64(bytes)
	return s.written
}

// Unsent is the bytes that wait for the window.
func (s *Stream) Unsent() int { return int(s.written - s.sent) }

// Truncate takes back what was written past an offset, and not yet sent.
func (s *Stream) Truncate(end uint64) { s.written = max(min(s.written, end), s.sent) }

// Whole is the offset up to which every byte is on its way.
func (s *Stream) Whole() uint64 {
	whole := s.sent
	if s.repair != nil {
		for i := range s.repair.holes {
			whole = min(whole, s.repair.holes[i].offset)
		}
	}
	return whole
}

// SilentSince is when every packet began to be lost, or Never.
func (s *Stream) SilentSince() time.Duration {
	if r := s.repair; r != nil && r.overtaken < len(r.holes) {
		return r.silent
	}
	return Never
}

// Congested says that the receiver's queue has dropped packets that were sent at a time.
func (s *Stream) Congested(now, sent time.Duration) { s.lose(now, sent) }

// Wake is when Next will have more to do, or Never. Next must have reported false.
func (s *Stream) Wake(rtt time.Duration) time.Duration {
	wake, r := s.timeout(rtt), s.repair
	if r != nil && r.noticed < r.overtaken {
		wake = min(wake, r.holes[r.noticed].due)
	}
	if s.waiting() && len(s.flights) > 0 {
		wake = min(wake, s.flights[0].acked)
	}
	return wake
}

func (s *Stream) waiting() bool { return s.sent < s.written || s.repair != nil && s.repair.noticed > 0 }

func (s *Stream) full() bool { return s.flying >= int32(s.size) }

// timeout is when silence makes the sender try again. The first try is an early probe, unless the
// receiver may be holding back a lone packet's acknowledgement.
func (s *Stream) timeout(rtt time.Duration) time.Duration {
	switch {
	case s.SilentSince() == Never:
		return Never
	case s.timeouts == 0 && s.flying > 1:
		return s.lastLeft + rtt + min(rtt+2*time.Millisecond, minRTO)
	}
	return s.lastLeft + min((rtt+minRTO)<<min(s.timeouts, 10), maxRTO)
}

// Next sends a burst, or reports false if nothing may be sent now.
func (s *Stream) Next(now time.Duration, carrier Carrier) (burst Burst, ok bool) {
	rtt := carrier.RTT()
	timedOut := now >= s.timeout(rtt)
	s.hear(now)
	if s.flying == 0 && s.waiting() {
		s.rest((now - s.lastLeft) / (rtt + minRTO))
	}
	for range max(minBurst, int(s.size)/8) {
		packet, found := s.take(now, timedOut && !ok)
		if !found {
			break
		}
		ok = true
		left, arrives := carrier.Carry(packet.bytes + TCPHeaderBytes)
		s.flying++
		s.lastLeft = left
		if arrives {
			burst = Burst{Left: left, Packets: burst.Packets + 1, Bytes: burst.Bytes + packet.bytes + TCPHeaderBytes}
			s.overtake(left + rtt + rtt/4)
		} else {
			s.addHole(packet)
		}
	}
	if burst.Packets > 0 {
		s.flights = append(s.flights, flight{sent: now, acked: burst.Left + rtt, packets: int32(burst.Packets)})
	}
	return burst, ok
}

// hear takes in what the receiver has said by now.
func (s *Stream) hear(now time.Duration) {
	if r := s.repair; r != nil {
		for ; r.noticed < r.overtaken && r.holes[r.noticed].due <= now; r.noticed++ {
			s.flying--
			r.urgent = s.lose(now, r.holes[r.noticed].sent) || r.urgent
		}
		if len(r.holes) == 0 {
			s.repair = nil
		}
	}
	heard, before := 0, s.flying
	for ; heard < len(s.flights) && s.flights[heard].acked <= now; heard++ {
		f := &s.flights[heard]
		// A window grows only while it is in use.
		if f.sent >= s.reduced && (s.limited >= f.sent || s.slowStart() && s.size < 2*float32(before)) {
			s.grow(f.acked, f.packets)
		}
		s.flying -= f.packets
	}
	s.flights = slices.Delete(s.flights, 0, heard)
}

// take picks the next packet to send: a resend before any new bytes.
func (s *Stream) take(now time.Duration, timedOut bool) (packet hole, ok bool) {
	switch r := s.repair; {
	case timedOut:
		packet = r.holes[r.overtaken]
		r.holes = slices.Delete(r.holes, r.overtaken, r.overtaken+1)
		s.lose(now, packet.sent)
		s.flying--
		s.timeouts++
		if s.timeouts > 1 {
			s.size = 1
		}
	case !s.waiting():
		return packet, false
	case s.full() && (r == nil || !r.urgent):
		s.limited = now
		return packet, false
	case r != nil && r.noticed > 0:
		packet, r.holes, r.urgent = r.holes[0], r.holes[1:], false
		r.noticed--
		r.overtaken--
	default:
		packet = hole{offset: s.sent, bytes: min(s.Unsent(), segmentBytes)}
		s.sent += uint64(packet.bytes)
	}
	packet.sent = now
	return packet, true
}

// overtake notes that a packet arrives, which shows the gaps before it.
func (s *Stream) overtake(due time.Duration) {
	s.timeouts = 0
	for r := s.repair; r != nil && r.overtaken < len(r.holes); r.overtaken++ {
		r.holes[r.overtaken].due = due
	}
}

func (s *Stream) addHole(packet hole) {
	if s.repair == nil {
		s.repair = &repair{}
	}
	if s.SilentSince() == Never && s.timeouts == 0 {
		s.repair.silent = packet.sent
	}
	s.repair.holes = append(s.repair.holes, packet)
}
