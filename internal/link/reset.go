package link

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A Reset says that a session is unknown, so it cannot be sealed, and anyone who has seen a packet can
// forge one. A peer signs it with its run, and so proves that it has restarted. Any other Reset is
// believed only of a session that falls silent too.

// ResetProofBytes is the run and the signature that follow a signed Reset's header.
const ResetProofBytes = 8 + len(wire.Signature{})

// refuse tells a sender that its session is unknown, in fewer bytes than it sent.
func (e *Endpoint) refuse(a Arrival, id uint64, now time.Duration) {
	reset := &Packet{Stage: Reset, Session: id}
	bytes := reset.headerBytes()
	if e.isPeer && bytes+ResetProofBytes < a.Bytes {
		reset.Signed, bytes = true, bytes+ResetProofBytes
	}
	switch {
	case bytes >= a.Bytes || !e.resets.Take(now, resetGap, resetBurst):
	case a.hop.valid():
		e.wrap(a.hop, reset, Urgent, bytes)
	default:
		e.carrier.Emit(a.From, wire.Key{}, reset, bytes)
	}
}

func (e *Endpoint) hearReset(s *session, a Arrival, p *Packet, now time.Duration) {
	s.disowned = true
	if restarted := p.Signed && a.Grant.Holder() == s.peer.ID && a.Run != s.run; restarted || s.health.silent {
		e.replace(s, now)
	}
}
