package pacemaker

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A slow voter is outside the fastest super-majority, but every request passes through the
// coordinator twice or more. So one whose machine is busy hands the role to a voter whose is not.
// When all are busy nobody offers, and the role stays.

const (
	// wearyLateness is the least that is worth a change of term, which stalls an arc for two round trips.
	wearyLateness = 10 * time.Millisecond
	// wearyFor lets the other voters' measures catch up, if all became busy together.
	wearyFor = 5 * time.Second
	// relieverGap lets nearer voters offer first, since the role would go back to them anyway.
	relieverGap = 50 * time.Millisecond
	// restedRatio is how many times more punctual an heir must be.
	restedRatio = 3
	// A voter waits twice as long to plead after each offer that it has made, since it may be the
	// role itself that makes each heir late.
	pleaGap       = 5 * time.Second
	pleaDoublings = 7
	// restFor is how long an heir keeps the role from the voter that it relieved.
	restFor = 10 * time.Minute
)

type relief struct {
	// wearySince is when this coordinator ceased to be punctual, or 0.
	wearySince time.Duration
	offers     int
	// pleading is whether the last plea of this term is still open.
	pleading bool
	nextPlea time.Duration
	weary    wire.Key
	until    time.Duration
}

// PleadIfWeary is called by a coordinator that has work, so an idle arc sends nothing.
func (p *Pacemaker) PleadIfWeary() {
	f, late, now := &p.relief, p.Lateness(), p.Host.Elapsed()
	if late < wearyLateness/restedRatio {
		f.wearySince = 0
		return
	}
	if f.wearySince = cmp.Or(f.wearySince, now); late < wearyLateness || now-f.wearySince < wearyFor || now < f.nextPlea {
		return
	}
	f.pleading, f.nextPlea = true, now+pleaGap
	plea := &wire.Weary{Cohort: p.Cohort.ID, LateMicros: uint32(late.Microseconds())}
	for _, id := range p.Cohort.Coordinators() {
		if id != p.Self && !p.Down(id) {
			p.Send(id, plea)
		}
	}
}

// OnWeary offers to take the role, if this machine is far less busy.
func (p *Pacemaker) OnWeary(from wire.Key, plea *wire.Weary) {
	if from != p.Coordinator() {
		return
	}
	f, now := &p.relief, p.Host.Elapsed()
	if p.Voter.Recovered() && !p.Blocks.Behind() && restedRatio*p.Lateness() < time.Duration(plea.LateMicros)*time.Microsecond {
		f.weary, f.until = from, now+restFor
		f.offers, f.nextPlea = f.offers+1, now+pleaGap<<min(f.offers, pleaDoublings)
		turn := time.Duration(slices.Index(p.Cohort.Coordinators(), p.Self))
		p.Host.After(turn*relieverGap, func() { p.Send(from, &wire.Rested{Cohort: p.Cohort.ID}) })
	}
}

// OnRested passes the role to the first that offers.
func (p *Pacemaker) OnRested(from wire.Key) {
	if p.Leads() && p.relief.pleading && !p.Shuns(from) {
		p.relief.pleading = false
		p.PassTo(from)
	}
}

// rests reports whether a voter has lately asked to be relieved, and should not get the role back.
func (p *Pacemaker) rests(id wire.Key) bool {
	return id == p.relief.weary && p.Host.Elapsed() < p.relief.until
}
