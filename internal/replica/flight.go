package replica

import (
	"math/bits"
	"time"

	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// flight is the block that is collecting votes.
type flight struct {
	proposal *wire.Proposal
	vote     wire.Vote
	digest   wire.Hash
	ballots  roster.Ballots
	size     int
	sent     time.Duration
	// reminded has a bit for each voter that may ask for the proposal again.
	reminded uint64
	// outvoted is set once too many voters are known to sit the round out.
	outvoted bool
}

func (l *proposer) onBallot(seat int, ballot *wire.Ballot) {
	r := l.replica
	if l.flight == nil || ballot.Round != l.flight.vote.Round {
		return
	}
	f := l.flight
	f.ballots.Add(r.roster, seat, f.digest, ballot.Signature)
	var cert safety.Cert
	quorum, ok := f.ballots.Quorum(r.roster, roster.AllSeats, func(quorum wire.Quorum) bool {
		checked, err := r.voter.Check(&wire.Cert{Vote: f.vote, Quorum: quorum})
		cert = checked
		return err == nil
	})
	if !ok {
		return
	}
	r.challenger.Certified(quorum.Signers)
	l.queue.Certified(f.size, r.Host.Elapsed()-f.sent)
	l.flight = nil
	l.retry.Clear()
	if b := r.log.Find(f.vote.Block); b != nil {
		r.Owner.Certified(r, b)
	}
	r.absorb(r.self, cert)
	if r.lead == l {
		l.advance()
	}
}

func (l *proposer) awaitVoters() {
	r := l.replica
	wait := min(r.terms.Timeout()/2<<min(l.retries, 3), 2*time.Second)
	if l.flight != nil {
		wait += max(r.roster.BroadcastTime(l.flight.size), roster.SendTime(l.flight.proposal.Block.Msgsize()))
	}
	l.retries++
	l.retry.Within(wait)
}

// voterReturned has the block in flight sent again soon, with its lineages.
func (l *proposer) voterReturned() {
	clear(l.lineages)
	l.retries = 0
	l.retry.Within(l.replica.terms.Timeout())
}

// askAgain asks again those who have not answered, since a link may have been down.
func (l *proposer) askAgain() {
	r := l.replica
	switch {
	case !r.terms.IsOpen():
		r.terms.CallForTimeouts()
	case l.flight != nil:
		if l.flight.reminded = ^l.flight.ballots.Heard(); l.flight.proposal.Block.Msgsize() > roster.LargeBytes {
			r.roster.Broadcast(&wire.Reminder{Cohort: r.cohort.ID, Round: l.flight.vote.Round}, l.flight.ballots.Heard())
		} else {
			r.roster.Broadcast(l.proposeAgain(), l.flight.ballots.Heard())
		}
		if abstaining := l.abstaining(); abstaining != 0 &&
			bits.OnesCount64(abstaining|l.flight.ballots.Good()) >= r.cohort.Quorum() {
			r.terms.PassTo(r.self)
		}
	default:
		return
	}
	l.awaitVoters()
}

func (l *proposer) proposeAgain() *wire.Proposal {
	r := l.replica
	again := *l.flight.proposal
	again.Reads, again.Lineages = nil, r.roster.Lineages(again.Block.Entries, map[wire.Hash]time.Duration{})
	return &again
}

// onReminder reports whether a reminder that came back is for the block in flight, and sends that once more.
func (l *proposer) onReminder(from wire.Key, seat int, m *wire.Reminder) bool {
	if l.flight == nil || l.flight.vote.Round != m.Round {
		return false
	}
	if r := l.replica; l.flight.reminded&(1<<seat) != 0 {
		l.flight.reminded &^= 1 << seat
		r.roster.Send(from, r.Parcels.Abridge(r.cohort.ID, from, l.proposeAgain()))
	}
	return true
}

func (l *proposer) onAbstain(seat int, abstain *wire.Abstain) {
	r := l.replica
	floor := abstain.Floor
	if floor.Term != r.terms.Term() || !floor.After(l.floors[seat]) {
		return
	}
	if floor.After(safety.Floor(r.terms.Term(), r.voter.HighRound())) {
		return
	}
	l.floors[seat] = floor
	if floor.After(l.floor) {
		l.floor = floor
	}
	clear(l.lineages)
	l.Wake(0)
	l.renewIfOutvoted()
}

// abstaining has a bit for each voter that sits out the block in flight.
func (l *proposer) abstaining() (seats uint64) {
	for seat, floor := range l.floors {
		if !l.flight.vote.Round.After(floor) {
			seats |= 1 << seat
		}
	}
	return seats
}

// renewIfOutvoted starts a new term under the same coordinator if too many voters sit this
// round out for it ever to be certified, as after a power cut.
func (l *proposer) renewIfOutvoted() {
	r := l.replica
	if l.flight == nil || l.flight.outvoted {
		return
	}
	missing := l.abstaining()
	if missing == 0 {
		return
	}
	if bits.OnesCount64(missing|r.roster.DownSeats()) > r.cohort.Faults() {
		l.flight.outvoted = true
		r.terms.PassTo(r.self)
	}
}
