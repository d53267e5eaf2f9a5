package link

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// A path may pass small packets and lose all large ones, and then looks well. So once large ones are
// lost twice running, each further loss is followed by a small probe. If the probes arrive and the
// large packets still do not, large messages take TCP until a full packet gets through again.
const (
	// Every path carries packets of leastPathBytes, and so messages of narrowBytes.
	leastPathBytes = 576
	narrowBytes    = leastPathBytes - 128
	// fullBytes is less than a probe for a full packet has.
	fullBytes = MaxBytes - controlFramesBytes
	// A path is narrow after narrowRounds of a loss and then an arrival, which no run of bad luck lasts.
	narrowRounds = 4
	// A full queue drops large packets first too. So rounds do not count for proofLife after one has arrived.
	proofLife = 3 * time.Second
	// toldFor is how long a client believes that the way back is narrow, which it cannot probe.
	toldFor = 10 * time.Minute
)

// width is what a session knows of the packets that its path carries.
type width struct {
	// lostBytes is the smallest of the large packets that have been lost since one of its size arrived, or 0.
	lostBytes int
	// lost is the number of the last of those, and passed of the smaller packet that ended the last round.
	lost, passed uint64
	rounds       int
	// lostAt is when a loss was last noticed, and fullAt when a narrow path is next tried with a full packet.
	lostAt, fullAt time.Duration
	// countsAt is when rounds begin to count.
	countsAt time.Duration
	// A small probe may be owed, and with it a full one, or word for the other end.
	probeOwed, fullOwed, tell bool
}

func (w *width) narrow() bool { return w.rounds >= narrowRounds }

// note takes in a packet's fate.
func (w *width) note(f *flight, arrived bool, now time.Duration) {
	switch {
	case !arrived && f.bytes > leastPathBytes:
		if w.lostBytes == 0 || f.sentAt >= w.lostAt {
			w.lostAt, w.probeOwed = now, w.lostBytes != 0
		}
		w.lostBytes, w.lost = min(cmp.Or(w.lostBytes, f.bytes), f.bytes), f.number
	case !arrived || w.lostBytes == 0:
	case f.bytes >= fullBytes || f.bytes >= w.lostBytes && !w.narrow():
		*w = width{countsAt: now + proofLife}
	case f.number > w.lost && w.lost > w.passed && now >= w.countsAt:
		w.passed, w.rounds = f.number, w.rounds+1
		if w.narrow() {
			w.tell, w.probeOwed = true, true
		}
	}
}

// retry has a narrow path that is in use tried now and then.
func (w *width) retry(now time.Duration) {
	if w.narrow() && now >= w.fullAt {
		w.fullAt, w.fullOwed, w.probeOwed = now+deadAfter, true, true
	}
}

// hearNarrow takes the word of the other end, which may be unable to dial this one.
func (e *Endpoint) hearNarrow(s *session, now time.Duration) {
	s.toldUntil = now + toldFor
	e.connect(s, s.newestAddr(), now, deadAfter)
}

// newestAddr is not always the address that the session uses, which may be a liar's that passes on only what it likes.
func (s *session) newestAddr() host.Addr {
	to := s.peer.Addr
	to.Dial = cmp.Or(s.hint, s.path.dial)
	return to.Direct()
}

// takesConnection reports whether there is a connection that is better for a message than a working session.
func (e *Endpoint) takesConnection(s *session, to host.Addr, m *Message, now time.Duration) bool {
	switch {
	case s.near():
		// On one machine or network TCP loses nothing and fills no uplink, and the kernel carries it for far less.
		return e.connect(s, to, now, connectTime)
	case s.width.narrow() && len(m.Bytes) > narrowBytes:
		return e.connect(s, to, now, deadAfter)
	case !e.isPeer && now < s.toldUntil: // an answer comes the way that its request went
		return e.connect(s, to, now, deadAfter)
	}
	return false
}

// connect reports whether there is a connection to a peer, and otherwise dials, at most once in a gap.
func (e *Endpoint) connect(s *session, to host.Addr, now, gap time.Duration) bool {
	if to.Link != 0 {
		return false
	}
	connected := e.carrier.Connected(to)
	if !connected && now >= s.redialAt {
		s.redialAt = now + gap
		e.carrier.Divert(to, nil)
	}
	return connected
}
