package consensus

import (
	"math/bits"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// After every start a holder probes the voters until package safety lets it sign again.

const (
	maxProbeGap = 2 * time.Second
	spreaders   = 2
)

type recovery struct {
	alarm *host.Alarm
	tries int
	// enough is set once a super-majority has answered and the rest have had their chance.
	enough bool
}

func (r *Replica) answered() int { return bits.OnesCount64(r.safety.Heard()) }

func (r *Replica) beginRecovery() { r.recovery.alarm.Within(0) }

func (r *Replica) continueRecovery() {
	c := &r.recovery
	if r.answered() >= r.cohort.Quorum() {
		c.enough = true
		r.finishRecovery()
	}
	// More answers are needed after enough if one of those named a block that never came.
	if r.safety.Recovered() || c.enough && r.expectsBlock() {
		return
	}
	probe := new(r.safety.Probe())
	r.sendToVoters(probe, r.safety.Heard())
	if len(r.cohort.Coordinators()) < len(r.cohort.Voters) {
		spread := *probe
		spread.Spread = true
		for range spreaders {
			r.send(r.nextSource(), &spread)
		}
	}
	if c.tries > 0 {
		r.CatchUp() // the epoch may be long over
	}
	c.alarm.Within(min(r.patience()/4<<min(c.tries, 4), maxProbeGap))
	c.tries++
}

func (r *Replica) onProbe(from wire.Key, probe *wire.Probe) {
	if r.seat < 0 {
		return
	}
	plain := *probe
	plain.Spread = false
	if probe.Spread && from == probe.Asker {
		for _, voter := range r.cohort.Voters {
			if !voter.Public && voter.ID != from && voter.ID != r.self {
				r.send(voter.ID, &plain)
			}
		}
	}
	standing := r.safety.Answer(plain)
	if standing == nil {
		return
	}
	r.send(from, standing)
	// The asker has just started, so this peer's own probe may have found it down.
	if c := &r.recovery; !c.enough && from == probe.Asker && c.tries > 1 {
		c.alarm.Within(r.patience() / 8)
	}
}

func (r *Replica) onStanding(from wire.Key, standing *wire.Standing) {
	c, seat := &r.recovery, r.cohort.Seat(standing.Voter)
	if seat >= 0 && standing.Probe.Asker != r.self && from == standing.Voter {
		r.send(standing.Probe.Asker, standing)
		return
	}
	highest, err := r.safety.Hear(standing)
	if err != nil {
		return
	}
	if highest.Record() != nil {
		r.absorb(from, highest)
	}
	if end := standing.End; !r.closed && end != nil && end.Term > r.term {
		r.onTermEnd(from, end)
	}
	if r.answered() == r.cohort.Quorum() {
		c.alarm.Clear()
		c.alarm.Within(20*time.Millisecond + r.quorumRTT()/2)
	}
	if c.enough || r.answered() == len(r.cohort.Voters) {
		c.alarm.Within(0)
	}
}

// finishRecovery waits for the highest block reported while it may yet come, since more than f
// disks may be old at once.
func (r *Replica) finishRecovery() {
	awaited := r.safety.Reported().After(safety.RoundOf(r.safety.High())) && r.behind()
	if r.closed || r.safety.Recovered() || !r.recovery.enough || awaited || !r.safety.Recover() {
		return
	}
	r.abstain(safety.RoundOf(r.safety.High()).Next())
	r.reconsider()
	r.terms.began = r.Host.Elapsed()
	r.terms.alarm.Within(0)
	if r.lead != nil {
		r.lead.wake.Within(0)
	}
	r.Owner.Moved(r)
}

// abstain reports whether a round is one to sit out, and if so tells the coordinator, which
// uses such rounds up at once so that the next write does not meet them.
func (r *Replica) abstain(round wire.Round) bool {
	floor := r.safety.Floor()
	if r.seat < 0 || round.After(floor) {
		return false
	}
	r.send(r.Coordinator(), &wire.Abstain{Cohort: r.cohort.ID, Floor: floor})
	return true
}

func (r *Replica) onAbstain(seat int, abstain *wire.Abstain) {
	l, floor := r.lead, abstain.Floor
	if l == nil || floor.Term != r.term || !floor.After(l.floors[seat]) {
		return
	}
	if floor.After(safety.Floor(r.term, safety.RoundOf(r.safety.High()))) {
		return
	}
	l.floors[seat] = floor
	if floor.After(l.floor) {
		l.floor = floor
	}
	clear(l.lineages)
	l.wake.Within(0)
	r.renewIfOutvoted()
}

// abstaining has a bit for each voter that sits out the block in flight.
func (r *Replica) abstaining() (seats uint64) {
	for seat, floor := range r.lead.floors {
		if !r.lead.flight.vote.Round.After(floor) {
			seats |= 1 << seat
		}
	}
	return seats
}

// renewIfOutvoted starts a new term under the same coordinator if too many voters sit this
// round out for it ever to be certified, as after a power cut.
func (r *Replica) renewIfOutvoted() {
	if r.lead == nil || r.lead.flight == nil || r.lead.flight.outvoted {
		return
	}
	missing := r.abstaining()
	if missing == 0 {
		return
	}
	for seat, voter := range r.cohort.Voters {
		if r.down(voter.ID) {
			missing |= 1 << seat
		}
	}
	if bits.OnesCount64(missing) > r.cohort.Faults() {
		r.lead.flight.outvoted = true
		r.PassTo(r.self)
	}
}
