package blocksync

import (
	"math/bits"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxProbeGap = 2 * time.Second
	spreaders   = 2
)

// Restart probes the voters after a start, until package safety lets the holder sign again.
type Restart struct {
	*roster.Roster
	fetcher *Fetcher
	// onTermEnd takes news of a later term, and done follows the end of the restart.
	onTermEnd func(from wire.Key, end *wire.TermEnd)
	done      func()

	alarm *host.Alarm
	tries int
	// enough is set once a super-majority has answered and the rest have had their chance.
	enough bool
}

// NewRestart makes one that answers others' probes, and sends none before Resume.
func NewRestart(fetcher *Fetcher, onTermEnd func(wire.Key, *wire.TermEnd), done func()) *Restart {
	r := &Restart{Roster: fetcher.Roster, fetcher: fetcher, onTermEnd: onTermEnd, done: done}
	r.alarm = host.NewAlarm(r.Host, r.probe)
	return r
}

// Resume probes at once, unless the restart is over.
func (r *Restart) Resume() { r.alarm.Within(0) }

// Close stops the probes.
func (r *Restart) Close() { r.alarm.Close() }

func (r *Restart) answered() int { return bits.OnesCount64(r.Voter.Heard()) }

func (r *Restart) probe() {
	if r.answered() >= r.Cohort.Quorum() {
		r.enough = true
		r.Finish()
	}
	// More answers are needed after enough if one of those named a block that never came.
	if r.Voter.Recovered() || r.enough && r.fetcher.ExpectsBlock() {
		return
	}
	probe := new(r.Voter.Probe())
	r.Broadcast(probe, r.Voter.Heard())
	if len(r.Cohort.Coordinators()) < len(r.Cohort.Voters) {
		spread := *probe
		spread.Spread = true
		for range spreaders {
			r.Send(r.fetcher.nextSource(), &spread)
		}
	}
	if r.tries > 0 {
		r.fetcher.CatchUp() // the epoch may be long over
	}
	r.alarm.Within(min(r.fetcher.Terms.Timeout()/4<<min(r.tries, 4), maxProbeGap))
	r.tries++
}

// OnProbe tells a holder that has started where this voter stands.
func (r *Restart) OnProbe(from wire.Key, probe *wire.Probe) {
	if r.Seat < 0 {
		return
	}
	plain := *probe
	plain.Spread = false
	if probe.Spread && from == probe.Asker {
		for _, voter := range r.Cohort.Voters {
			if !voter.Public && voter.ID != from && voter.ID != r.Self {
				r.Send(voter.ID, &plain)
			}
		}
	}
	standing := r.Voter.Answer(plain)
	if standing == nil {
		return
	}
	r.Send(from, standing)
	// The asker has just started, so this peer's own probe may have found it down.
	if !r.enough && from == probe.Asker && r.tries > 1 {
		r.alarm.Within(r.fetcher.Terms.Timeout() / 8)
	}
}

// OnStanding counts an answer, or passes it on to its asker.
func (r *Restart) OnStanding(from wire.Key, standing *wire.Standing) {
	seat := r.Cohort.Seat(standing.Voter)
	if seat >= 0 && standing.Probe.Asker != r.Self && from == standing.Voter {
		r.Send(standing.Probe.Asker, standing)
		return
	}
	highest, err := r.Voter.Hear(standing)
	if err != nil {
		return
	}
	if highest.Record() != nil {
		r.fetcher.Absorb(from, highest)
	}
	if end := standing.End; !r.Closed && end != nil {
		r.onTermEnd(from, end)
	}
	if r.answered() == r.Cohort.Quorum() {
		r.alarm.Clear()
		r.alarm.Within(20*time.Millisecond + r.QuorumRTT()/2)
	}
	if r.enough || r.answered() == len(r.Cohort.Voters) {
		r.alarm.Within(0)
	}
}

// Finish ends the restart if it can. It waits for the highest block reported while it may yet come, since more than f
// disks may be old at once.
func (r *Restart) Finish() {
	awaited := r.Voter.Reported().After(r.Voter.HighRound()) && r.fetcher.Behind()
	if r.Closed || r.Voter.Recovered() || !r.enough || awaited || !r.Voter.Recover() {
		return
	}
	r.done()
}
