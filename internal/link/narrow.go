package link

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// A path may pass small packets and lose all large ones, and then looks well. So once large ones are
// lost twice running, each further loss is followed by a small probe. If the probes arrive and the
// large packets still do not, both ends take TCP.
const (
	// Every path carries packets of leastPathBytes.
	leastPathBytes = 576
	// A path is narrow after narrowRounds of a loss and then an arrival, which no run of bad luck lasts.
	narrowRounds = 4
	// narrowFor is how long that is believed.
	narrowFor = 10 * time.Minute
)

// width is what a session knows of the packets that its path carries.
type width struct {
	// lostBytes is the smallest of the large packets that have been lost since one of its size arrived, or 0.
	lostBytes int
	// lost is the number of the last of those, and passed of the smaller packet that ended the last round.
	lost, passed uint64
	rounds       int
	// lostAt is when a loss was last noticed.
	lostAt time.Duration
	// narrowUntil is 0 for a path that has never been found narrow. tell is set while the other end must be told.
	narrowUntil     time.Duration
	probeOwed, tell bool
}

func (w *width) narrow(now time.Duration) bool { return now < w.narrowUntil }

// note takes in a packet's fate.
func (w *width) note(f *flight, arrived bool, now time.Duration) {
	switch {
	case !arrived && f.bytes > leastPathBytes:
		if w.lostBytes != 0 && f.sentAt >= w.lostAt {
			w.probeOwed = true
		}
		if w.lostBytes == 0 || w.probeOwed {
			w.lostAt = now
		}
		w.lostBytes, w.lost = min(cmp.Or(w.lostBytes, f.bytes), f.bytes), f.number
	case !arrived || w.lostBytes == 0:
	case f.bytes >= w.lostBytes:
		*w = width{narrowUntil: w.narrowUntil}
	case f.number > w.lost && w.lost > w.passed:
		w.passed, w.rounds = f.number, w.rounds+1
		if w.rounds >= narrowRounds {
			w.narrowUntil, w.tell, w.probeOwed = now+narrowFor, true, true
		}
	}
}

// hearNarrow takes the other end's word, which may be unable to dial this one.
func (e *Endpoint) hearNarrow(s *session, now time.Duration) {
	s.width.narrowUntil = now + narrowFor
	e.takesConnection(s, s.newestAddr(), now)
}

// newestAddr is not always the address that the session uses, which may be a liar's that passes on only what it likes.
func (s *session) newestAddr() host.Addr {
	to := s.peer.Addr
	to.Dial = cmp.Or(s.hint, s.path.dial)
	return to
}

// takesConnection reports whether there is a connection that is better than a working session, and dials
// if one would be. To a peer on the same machine or network, TCP loses nothing and fills no uplink,
// and the kernel carries it for far less.
func (e *Endpoint) takesConnection(s *session, to host.Addr, now time.Duration) bool {
	near := s.delay.timed && s.delay.leastRTT < nearRTT
	if !near && !s.width.narrow(now) || to.Link != 0 {
		return false
	}
	connected := e.carrier.Connected(to)
	if !connected && now >= s.redialAt {
		s.redialAt = now + deadAfter
		if near {
			s.redialAt = now + connectTime
		}
		e.carrier.Divert(to, nil)
	}
	return connected
}
