package consensus

import (
	"math/bits"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Subject is the cohort that a message between holders is about.
func Subject(m wire.Message) (cohort wire.Hash, ok bool) {
	switch m := m.(type) {
	case *wire.Proposal:
		return m.Cohort, true
	case *wire.Ballot:
		return m.Cohort, true
	case *wire.ReadRound:
		return m.Cohort, true
	case *wire.DecidedRound:
		return m.Round.Cohort, true
	case *wire.ReadBallot:
		return m.Cohort, true
	case *wire.Complaint:
		return m.Cohort, true
	case *wire.TermEnd:
		return m.Cohort, true
	case *wire.Timeout:
		return m.End.Cohort, true
	case *wire.Pass:
		return m.Cohort, true
	case *wire.Fetch:
		return m.Cohort, true
	case *wire.Chain:
		return m.Cohort, true
	case *wire.Probe:
		return m.Cohort, true
	case *wire.Standing:
		return m.Probe.Cohort, true
	case *wire.Abstain:
		return m.Cohort, true
	case *wire.Reminder:
		return m.Cohort, true
	case *wire.ParcelOffer:
		return m.Cohort, true
	case *wire.Abridged:
		return m.Cohort, true
	case *wire.Summons:
		return m.Cert.Vote.Cohort, true
	case *wire.Charge:
		return m.Cohort, true
	case *wire.Witness:
		return m.Cohort, true
	case *wire.Weary:
		return m.Cohort, true
	case *wire.Rested:
		return m.Cohort, true
	}
	return wire.Hash{}, false
}

// Receive handles a peer's message whose Subject is this replica's cohort.
func (r *Replica) Receive(from wire.Key, m wire.Message) {
	if _, asks := m.(*wire.Fetch); !asks && r.Frozen() {
		return
	}
	switch m := m.(type) {
	case *wire.Fetch:
		r.onFetch(from, m)
	case *wire.Chain:
		r.onChain(from, m)
	case *wire.Probe:
		r.onProbe(from, m)
	case *wire.Standing:
		r.onStanding(from, m)
	case *wire.TermEnd:
		r.onTermEnd(from, m)
	case *wire.ParcelOffer:
		r.onParcelOffer(from, m)
	case *wire.Abridged:
		r.onAbridged(from, m)
	default:
		if seat := r.cohort.Seat(from); seat >= 0 && r.seat >= 0 {
			r.receiveFromVoter(from, seat, m)
		}
	}
}

func (r *Replica) receiveFromVoter(from wire.Key, seat int, m wire.Message) {
	switch m := m.(type) {
	case *wire.Proposal:
		r.onProposal(from, m)
	case *wire.Ballot:
		r.answerSummons(seat, m)
		r.onBallot(seat, m)
	case *wire.ReadRound:
		r.onReadRound(from, m, nil)
	case *wire.DecidedRound:
		r.onDecidedRound(from, m)
	case *wire.ReadBallot:
		r.onReadBallot(seat, m)
	case *wire.Complaint:
		r.onComplaint(from, seat, m)
	case *wire.Timeout:
		r.onTimeout(from, seat, m)
	case *wire.Pass:
		r.onPass(from, m)
	case *wire.Abstain:
		r.onAbstain(seat, m)
	case *wire.Reminder:
		r.onReminder(from, seat, m)
	case *wire.Summons:
		r.onSummons(from, m)
	case *wire.Charge:
		r.onCharge(from, m)
	case *wire.Witness:
		r.onWitness(from, m)
	case *wire.Weary:
		r.onWeary(from, m)
	case *wire.Rested:
		r.onRested(from)
	}
}

func (r *Replica) send(to wire.Key, m wire.Message) { r.Host.Send(r.Peers.Addr(to), m) }

// sendToVoters sends to the other voters, except those whose seats' bits are set in skip.
func (r *Replica) sendToVoters(m wire.Message, skip uint64) {
	for seat, voter := range r.cohort.Voters {
		if seat != r.seat && skip&(1<<seat) == 0 {
			r.send(voter.ID, m)
		}
	}
}

// absent has the seats of the voters that are down, if the others make a super-majority. Whatever
// was sent to them would pile up, and all arrive when a cut healed. Fetching it costs far less.
func (r *Replica) absent() (seats uint64) {
	for seat, voter := range r.cohort.Voters {
		if r.down(voter.ID) {
			seats |= 1 << seat
		}
	}
	if bits.OnesCount64(seats) > r.cohort.Faults() {
		return 0
	}
	return seats
}

// deliver is send, but a message to this peer takes effect at once.
func (r *Replica) deliver(to wire.Key, m wire.Message) {
	if to == r.self {
		r.Receive(to, m)
	} else {
		r.send(to, m)
	}
}
