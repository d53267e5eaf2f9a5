package pacemaker

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator that has work takes its own pulse, and closely once that comes late. It is starved when it has been stalled
// for well over a quarter of the time, whether its machine has other work or the arc is too much for it. At a half that
// takes under two seconds to show. One long pause is not enough, since it is over.

const (
	// busyLateness is the least that counts as a stall.
	busyLateness = 10 * time.Millisecond
	// starvedBy is the stalled time beyond one part in bearable that is worth a change of term, which costs about as much.
	starvedBy = 400 * time.Millisecond
	bearable  = 4
	// lateWordGap is how often it says that it is late, and its word stands for three of those.
	lateWordGap = 5 * time.Second
)

type pulse struct {
	alarm *host.Alarm
	// excess is that time, as of at.
	excess, at time.Duration
	// nextWord is when it may next tell the voters that it is late.
	nextWord time.Duration
}

// starved also covers a machine whose stalls are rarer, but long and lasting.
func (p *Pacemaker) starved() bool {
	return p.pulse.excess >= starvedBy || p.Machine.Lateness() >= 2*busyLateness
}

func (p *Pacemaker) takePulse() {
	s, now, stall := &p.pulse, p.Host.Elapsed(), p.pulse.alarm.Late()
	if stall < busyLateness {
		stall = 0
	}
	was, ran := p.starved(), now-s.at-stall
	s.excess = min(max(s.excess-ran/bearable, 0)+min(stall, starvedBy)*(bearable-1)/bearable, 2*starvedBy)
	if s.at = now; s.excess > 0 && p.Leads() {
		s.alarm.Within(busyLateness)
	}
	if p.starved() && !was {
		p.transfer.alarm.Within(0)
	}
}

// lateness is what a message has lately waited for this peer, by the slower measure or the quicker.
func (p *Pacemaker) lateness() time.Duration { return max(p.Machine.Lateness(), p.ownLag()/lagFactor) }

// tellLateness has the voters slow their copies. Where machines are shared they take the coordinators' time, and are not late themselves.
func (p *Pacemaker) tellLateness() {
	if late, now := p.lateness(), p.Host.Elapsed(); late >= punctual && now >= p.pulse.nextWord {
		p.pulse.nextWord = now + lateWordGap
		p.Broadcast(&wire.Late{Cohort: p.Cohort.ID, Millis: uint8(min(late.Milliseconds(), math.MaxUint8))}, p.Absent())
	}
}

// OnLate takes a coordinator's word of that.
func (p *Pacemaker) OnLate(from wire.Key, word *wire.Late) {
	m, late, now := p.Machine, time.Duration(word.Millis)*time.Millisecond, p.Host.Elapsed()
	if from == p.Coordinator() && (late >= m.leadLateness || now >= m.leadLateUntil) {
		m.leadLateness, m.leadLateUntil = late, now+3*lateWordGap
	}
}

// Strain is how late this peer or any of its coordinators has been. In an upheaval they are about to be very late.
func (m *Machine) Strain() time.Duration {
	switch {
	case m.Upheaval():
		return maxLateness
	case m.Uplink.Elapsed() < m.leadLateUntil:
		return max(m.Lateness(), m.leadLateness)
	}
	return m.Lateness()
}
