package overlay

import (
	"time"
)

const (
	defaultRTT = 150 * time.Millisecond
	maxRTT     = 2 * time.Second
	// forgiveness is how much of a peer's slowest reply is remembered after each sign of health.
	forgiveness = 7.0 / 8
)

func seconds(s float32) time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

func (d *detector) ping(e *entry) {
	e.tried = d.now()
	if !e.public && !d.table.self.public && e.placed {
		return
	}
	e.guessAgain()
	ping := d.newPing(e.seq())
	ping.Stamp, ping.Took = int64(e.tried), e.took
	e.took, e.dialling = 0, !e.linked
	if !e.informed && e.ties != finger {
		ping.Contact = d.table.self.contact
	}
	d.host.Send(e.to(), ping)
}

func (d *detector) timeReply(e *entry, sent time.Duration) {
	took := d.now() - sent
	if sent < 0 || took < 0 {
		return
	}
	d.witness(sent, took)
	if sent < d.resumed || took > 2*maxPatience {
		return // it measures this peer's own delay, or an outage
	}
	if sent >= e.since { // or it may have waited out a cut or a pause
		d.slow.noteAnswer(e, took, d.now())
	}
	if !e.dialling {
		e.took = float32(max(took, time.Microsecond).Seconds())
		d.observe(e, e.took)
	} else if took > minPatience {
		e.slowest = max(e.slowest, float32(took.Seconds()))
	}
}

func (d *detector) observe(e *entry, took float32) {
	d.answers.add(e, took)
	e.slowest = max(min(took, float32(maxPatience.Seconds())), e.slowest*forgiveness)
	// Lost packets only ever add, so a low reading is believed sooner than a high one.
	took = min(took, float32(maxRTT.Seconds()))
	switch {
	case e.rtt == 0:
		e.rtt = took
	case took < e.rtt:
		e.rtt += (took - e.rtt) / 2
	default:
		e.rtt += (took - e.rtt) / 8
	}
}
