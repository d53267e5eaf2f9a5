package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	defaultRTT = 150 * time.Millisecond
	maxRTT     = 2 * time.Second
	// forgiveness is how much of a peer's slowest reply is remembered after each sign of health.
	forgiveness = 7.0 / 8
)

// RTT is the smoothed round trip to a peer, or a typical one if it has not been measured.
func (o *Overlay) RTT(id wire.Key) time.Duration {
	if e := o.byID[id]; e != nil && e.rtt > 0 {
		return seconds(e.rtt)
	}
	return defaultRTT
}

func seconds(s float32) time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

func (o *Overlay) newPing(held uint64) *wire.Ping {
	return &wire.Ping{Seq: o.self.seq(), Held: held, Serial: o.gossip.serial, Fingerprint: o.gossip.fingerprint, Peers: o.self.sample, LostPercent: o.self.lostPercent}
}

func (o *Overlay) ping(e *entry) {
	if !e.public && !o.self.public && e.placed {
		return
	}
	e.tried = o.now()
	ping := o.newPing(e.seq())
	ping.Stamp, ping.Took = int64(e.tried), e.took
	e.took, e.dialling = 0, !e.linked
	if !e.informed && e.ties != finger {
		ping.Contact = o.self.contact
	}
	o.host.Send(e.to(), ping)
}

func (o *Overlay) onPing(from host.Sender, m *wire.Ping) {
	if m.Contact != nil {
		o.welcome(from, m.Contact)
	}
	e, informed := o.byID[from.ID], m.Held == o.self.seq()
	if !m.Reply {
		reply := o.newPing(0)
		reply.Reply, reply.Stamp = true, m.Stamp
		if e != nil {
			reply.Held = e.seq()
		}
		if !informed {
			reply.Contact = o.self.contact
		}
		o.host.Send(from.Addr, reply)
	}
	if e == nil {
		return
	}
	o.detector.lastPinger = e
	if m.Reply {
		o.timeReply(e, time.Duration(m.Stamp))
	} else {
		e.took = 0 // the asker times this ping itself, and a reading kept for later would be stale
		if m.Took > 0 {
			o.observe(e, m.Took)
		}
	}
	// A reply that shows the other end to have forgotten this peer gets one more ping.
	if m.Reply && e.informed && !informed || !m.Reply && m.Seq > e.seq() {
		o.greet(e)
	}
	e.informed, e.sample, e.lostPercent = informed, m.Peers, m.LostPercent
	if m.Seq < e.seq() {
		o.host.Send(from.Addr, &wire.News{Contacts: []*wire.Contact{e.contact}})
	}
	o.compareCheckpoints(e, m)
}

func (o *Overlay) timeReply(e *entry, sent time.Duration) {
	took := o.now() - sent
	if sent < 0 || took < 0 {
		return
	}
	o.witness(sent, took)
	if sent < o.detector.resumed || took > 2*maxPatience {
		return // it measures this peer's own delay, or an outage
	}
	if !e.dialling {
		e.took = float32(max(took, time.Microsecond).Seconds())
		o.observe(e, e.took)
	} else if took > minPatience {
		e.slowest = max(e.slowest, float32(took.Seconds()))
	}
}

func (o *Overlay) observe(e *entry, took float32) {
	o.detector.answers.add(e, took)
	o.ration.noteAnswer(took, e.rtt)
	e.slowest = max(min(took, float32(maxPatience.Seconds())), e.slowest*forgiveness)
	// Lost packets only ever add, so a low reading is believed sooner than a high one.
	switch took = min(took, float32(maxRTT.Seconds())); {
	case e.rtt == 0:
		e.rtt = took
	case took < e.rtt:
		e.rtt += (took - e.rtt) / 2
	default:
		e.rtt += (took - e.rtt) / 8
	}
}
