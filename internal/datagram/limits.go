package datagram

import "time"

const (
	minWindow = 128
	maxWindow = 16384

	firstShun = 10 * time.Second
	maxShun   = 10 * time.Minute
)

// window bounds a client's unacknowledged packets, and halves when parity fails to cover a loss.
// What it turns away takes a link, under TCP's own congestion control, if mayLink allows one.
type window struct {
	flying, extra int
	// steady is when the packets that were out at the last loss will have been accounted for.
	steady time.Duration
}

func (w *window) full(packets int) bool { return w.flying+packets > minWindow+w.extra }

func (w *window) land(packets int, now time.Duration) {
	if now >= w.steady && 2*w.flying >= minWindow+w.extra {
		w.extra = min(w.extra+packets, maxWindow-minWindow)
	}
	w.flying -= packets
}

func (w *window) lose(packets int, now, wait time.Duration) {
	if w.flying -= packets; now >= w.steady {
		w.extra, w.steady = max((w.extra-minWindow)/2, 0), now+wait
	}
}

// shunning keeps messages on links for a time that doubles while datagrams keep failing.
type shunning struct{ until, span time.Duration }

func (s *shunning) holds(now time.Duration) bool { return now < s.until }

func (s *shunning) begin(now time.Duration) {
	if !s.holds(now) {
		s.span = min(max(2*s.span, firstShun), maxShun)
		s.until = now + s.span
	}
}

const (
	linkGap   = time.Second
	linkBurst = 16 * linkGap
	// linkLife is how long a link is taken to stay open after its last use.
	linkLife = time.Minute
	// heardLife is how long one packet shows that the network carries datagrams.
	heardLife = 3 * time.Second
)

// datagramsWork reports whether some peer's packets are getting through.
func (c *Caller) datagramsWork(now time.Duration) bool {
	return c.heard != 0 && now-c.heard < heardLife
}

// mayLink rations new links while datagrams work. Silence then means a dead or busy peer, and
// thousands of clients' handshakes would keep busy peers from ever catching up.
func (c *Caller) mayLink(p *path, now time.Duration) bool {
	if now >= p.linkedUntil && c.datagramsWork(now) && !c.newLinks.Take(now, linkGap, linkBurst) {
		return false
	}
	p.linkedUntil = now + linkLife
	return true
}
