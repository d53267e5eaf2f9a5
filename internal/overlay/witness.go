package overlay

import (
	"slices"
	"time"
)

// A silence may be this peer's own fault, or the whole network's. Other peers' answers show which.

// latestAnswers is how long the last few peers took to answer, newest first. If all were slow, so
// may be a peer that has not been asked for a while.
type latestAnswers [3]answer

type answer struct {
	from *entry
	took float32 // seconds
}

func (l *latestAnswers) add(from *entry, took float32) {
	i := slices.IndexFunc(l[:], func(a answer) bool { return a.from == from })
	if i < 0 {
		i = len(l) - 1
	}
	copy(l[1:], l[:i])
	l[0] = answer{from, took}
}

func (l *latestAnswers) quickest() float32 {
	return min(l[0].took, l[1].took, l[2].took, float32(maxPatience.Seconds()))
}

// excuseDelay gives back to every open check the time that this peer lost, and as much again for
// working through what piled up.
func (d *detector) excuseDelay(late time.Duration) {
	if late < lateRound {
		return
	}
	now := d.now()
	d.resumed = now
	for _, e := range d.checking {
		e.check.started = min(now, e.check.started+2*late)
	}
}

// witness notes that a ping was answered. If the first answers since a check began were slow, the
// whole network may be, and the check gets that time too.
func (d *detector) witness(sent, took time.Duration) {
	for _, e := range d.checking {
		c := e.check
		if d.witnessed(c) || sent < c.asked {
			continue
		}
		if took > max(minPatience/3, c.slowness) {
			c.started, c.slowness = min(d.now(), c.started+took-c.slowness), took
		}
		if d.now() >= c.started+c.patience {
			d.alarm.Within(0) // the verdict waited only for this
		}
	}
	d.proven = max(d.proven, sent)
}

func (d *detector) witnessed(c *check) bool { return d.proven >= c.asked+witnessAfter }

// callWitnesses pings peers that ought to answer, to learn whose fault a silence is. Busy links,
// whose queues would hold a ping up, are used only once a first call has brought nothing.
func (d *detector) callWitnesses(now time.Duration) {
	if now < d.nextWitness {
		return
	}
	first, quietFor := d.lastPinger, 2*roundEvery
	if d.proven < d.nextWitness-roundEvery {
		first, quietFor = d.lastSpeaker, 0
	}
	d.nextWitness = now + roundEvery + d.slow.at(now)
	if first != nil && first.check == nil {
		d.ping(first)
	}
	idle := func(e *entry) bool { return e.linked && e.check == nil && e != first && now-e.heard >= quietFor }
	if e := d.table.pick(d.table.self.position, 16, idle); e != nil {
		d.ping(e)
	}
}
