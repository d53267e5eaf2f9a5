package link

import "time"

const (
	// During a copy or trouble, some other peer is timed every witnessGap. Its word counts for witnessLife.
	witnessGap  = 50 * time.Millisecond
	witnessLife = 250 * time.Millisecond
	// Trouble calls no more witnesses once the panel has heard mostWitnesses peers, of whom f are a minority.
	mostWitnesses = 13
	lossWeight    = 1.0 / 128
	// strainTime is how long a path is remembered to have overflowed.
	strainTime = 10 * time.Second
)

// delay tells how long a session's packets wait in queues on their way out.
type delay struct {
	// base is the least one-way delay in microseconds, with the two clocks' offset.
	base     int32
	leastRTT time.Duration
	timed    bool
	loss     float64
	// short is the least by which it has understated the uplink's queue since shortSince.
	short, shortSince time.Duration
}

// queue takes the acknowledgement of a packet, and when that came. The round trip bounds the
// result, which keeps drifting clocks from passing for a queue.
func (d *delay) queue(sentAt, ackedAt time.Duration, ack *Ack) time.Duration {
	oneWay := int32(ack.At - uint32(sentAt.Microseconds()))
	rtt := max(ackedAt-sentAt-time.Duration(ack.Held)*time.Microsecond, 0)
	if !d.timed {
		d.base, d.leastRTT, d.timed = oneWay, rtt, true
	}
	d.leastRTT = min(d.leastRTT, rtt)
	queue := min(max(time.Duration(oneWay-d.base)*time.Microsecond, 0), rtt-d.leastRTT)
	d.base = oneWay - int32(queue.Microseconds())
	return queue
}

// correct lowers a base that was measured through a queue, as when another upload began first.
func (d *delay) correct(short, now time.Duration) {
	d.short = min(d.short, short)
	if d.short > 0 && now-d.shortSince < 2*witnessLife {
		return
	}
	if d.short > 0 {
		d.base, d.leastRTT = d.base-int32(d.short.Microseconds()), d.leastRTT-d.short
	}
	d.short, d.shortSince = short, now
}

// uplink paces all that an endpoint sends. Its queue is common to all peers, so it believes only as
// much delay and loss as two cards report. The rest is on a packet's own path, and slows only that.
type uplink struct {
	pacer
	// opinions are the latest of two cards, from packets that were not part of a copy.
	opinions  [2]opinion
	panel     panel
	witnessAt time.Duration
	witness   int
	// behind is the last verdict on the backlog, which stands until judgedUntil.
	behind      bool
	judgedUntil time.Duration
	// overtaken is the share of packets that were lost while later ones arrived.
	overtaken float64
}

type opinion struct {
	from      *account
	at, queue time.Duration
	loss      float64
}

func (u *uplink) secondOpinion(s *session, now time.Duration) *opinion {
	o := &u.opinions[0]
	if o.from == s.account {
		o = &u.opinions[1]
	}
	if o.from == nil || now-o.at >= witnessLife || o.from.doubted(now) {
		return nil
	}
	return o
}

// observe gives a packet's queueing delay to the pacers that it concerns.
func (e *Endpoint) observe(s *session, f *flight, queue, now time.Duration) {
	if s.relayed() { // its first hop tells of the uplink
		if f.paced {
			s.pacer.observe(sample{f.path, f.sentAt, queue})
		}
		return
	}
	u := &e.uplink
	common, own := queue, queue // with one peer, there is no telling which
	s.congestion.time(queue)
	// A client that talks to one peer has no second opinion, and a deep buffer loses nothing.
	if !e.isPeer && (queue > deepQueue || f.paced && now < s.queuesUntil && queue > baseTarget) {
		s.queuesUntil = now + strainTime
	}
	other := u.secondOpinion(s, now)
	if other != nil {
		common = min(queue, other.queue)
		own = queue - common
	}
	if !f.paced || len(f.pieces) > 0 && f.pieces[0].Class < Bulk && e.standingOf(s) == fellow { // on a full line, all that goes to fellows may be paced
		e.testify(s, queue, now)
	}
	doubted := s.account.doubted(now)
	// Alone, a peer or client that could lie is believed only about its own path.
	if !doubted && other != nil || len(e.sessions) == 1 || queue < baseTarget {
		u.observe(sample{f.uplink, f.sentAt, common})
		if other != nil && (common > mostTarget || u.loss > lineLoss) {
			e.fillPanel(now)
		}
	}
	if f.paced {
		s.pacer.observe(sample{f.path, f.sentAt, own})
		if a, b := &u.opinions[0], &u.opinions[1]; b.from != nil && now-b.at < witnessLife {
			s.delay.correct(min(a.queue, b.queue)-queue, now)
		}
		return
	}
	if doubted {
		return
	}
	if u.opinions[0].from != s.account {
		u.opinions[1] = u.opinions[0]
	}
	u.opinions[0] = opinion{s.account, now, queue, s.delay.loss}
}

func (e *Endpoint) countFate(s *session, f *flight, arrived bool, now time.Duration) {
	s.delay.loss *= 1 - lossWeight
	if !arrived {
		s.delay.loss += lossWeight
	}
	if s.delay.loss > lineLoss {
		s.strainedUntil = now + strainTime
	}
	if f.paced {
		s.pacer.count(arrived)
	}
	if s.relayed() {
		return
	}
	if !e.isPeer {
		s.fitWindow(f, arrived, now)
	}
	// A timeout says little, since the peer may have gone.
	overtaken := arrived || f.number < s.flights.highest
	if arrived {
		e.uplink.overtaken -= e.uplink.overtaken * lossWeight
	} else if overtaken {
		e.uplink.overtaken += (1 - e.uplink.overtaken) * lossWeight
	}
	// Loss is the uplink's if another card has as much, or sees its queue.
	other := e.uplink.secondOpinion(s, now)
	shared := other != nil && !s.account.doubted(now) && (!f.paced && s.delay.loss <= other.loss+lineLoss || other.queue > mostTarget)
	if overtaken && (shared || len(e.sessions) == 1) {
		e.uplink.count(arrived)
	}
}

// fillPanel asks quiet peers of the highest standing that could make a majority.
func (e *Endpoint) fillPanel(now time.Duration) {
	wanted := stranger
	if len(e.relay.fellows) > leastPanel {
		wanted = fellow
	}
	if len(e.uplink.panel.heard[wanted]) < mostWitnesses {
		e.callWitness(now, func(s *session) bool {
			return s.account.testimony.reports == 0 && now-s.spoke >= panelTime && e.standingOf(s) <= wanted
		})
	}
}

// callWitness times the next suitable peer, to tell the uplink's queue from a path's.
func (e *Endpoint) callWitness(now time.Duration, suits func(*session) bool) {
	u := &e.uplink
	if now < u.witnessAt {
		return
	}
	u.witnessAt = now + witnessGap
	for range e.agenda {
		u.witness = (u.witness + 1) % len(e.agenda)
		if s := e.agenda[u.witness]; s.delay.timed && s.peer.IsPeer() && !s.relayed() && !s.health.dead(now) && suits(s) {
			s.pingOwed = true
			e.review(s, now)
			return
		}
	}
}
